# A backup that passed for a current disk

**Found by** two models, one testing recovery and one testing what the commands report, on release 0.5.0.

**How it showed.** A backup that was restored after one start on an empty disk voted at once, and so did a copy of another validator's `data/`.
Two such of four forked the chain, and one got an honest member convicted.

**Cause.** A start compared only numbers: the log's count of amnesias and its serial with the mark's. A new mark starts low, and a rejoin sets
the serial to the time, so a log from elsewhere often outranked it. Every frame bore its mark's token, but nothing compared that.

**Fix.** The log's last frame must bear the mark's token. Each start that finds amnesia takes a new token, which also covers a mark that is put back
from an early image and then counts the same amnesias again. The mark names its validator, so a peer's `data/` does not pass with the peer's mark either.
Every release has begun a segment under the current token at each start, so sound disks of 0.3.0 to 0.5.0 pass.

**Tests.** `owners.rs` in `crates/settlement/replica/tests/stored`. The stored samples show that older disks are not taken for foreign.

**Cost.** Seven bytes in each slot of the mark, which earlier releases do not read. A mark names its validator only from its first start under 0.6.0 on.
