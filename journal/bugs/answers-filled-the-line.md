# One liar's requests filled every honest line

**Found by** a model whose liar asked everybody for the same old batches 50 times a second. Behind uplinks of 20 Mbit/s, every honest validator found its line full and limited its clients.
Honest laggards did the same on narrow lines.

**Cause.** Answers went at up to 192 MiB a second whatever the line carried. Their queue counted as a full line, and only batches gave way.

**Fix.** A queue alone [limits nothing](a-queue-that-was-not-ours.md). On a line that is full, all askers together get a fifth of it (`sync/server.rs`).

**Test.** `askers_share_what_a_full_line_leaves_for_answers`.

**What stays.** A liar that asks for history cannot be told from a validator that catches up, so it may still use the spare part of a line, and lengthen a router's queue. The longest wait was 0.8 to 1.5 s
at 20 Mbit/s with a queue of 300 ms. At 10 Mbit/s with a queue of 1 s it was 2.4 s, and one validator of three found its line full for a while. Cutting answers at any delay would
starve a laggard behind another sender's queue.

**Cost.** A validator whose line is full helps others to catch up more slowly.
