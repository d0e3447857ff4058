# The roll call waited behind the receipt

**Found by** a model that tested [the roll call](junk-passed-for-a-slow-line.md), which had caused it.

**How it showed.** At 120 kbit/s and `--timeout 10`, `receipt` of 2,000 transfers gave up at 10 s while its bytes arrived.

**Causes.** A receipt went as a short message, so it was soon asked of every validator, and the roll used the same connections. The roll also began at half the timeout, just when a second sender joined the line.

**Fix.** A receipt is a long message. The roll goes over the connections that the call does not use. It begins at a quarter of the timeout, or sooner if that leaves it under 5 s, in Python too.

**What failed.** A third set of connections for the roll mended one payer of three. Its handshakes had to get past four copies of the receipt.

**Found on the way.** `junk_at_the_rate_of_a_slow_line_prolongs_no_wait` failed in 5 runs of 300. If a liar was asked just before the timeout, the roll opened only then, and the call was granted a second before the roll
had failed. An open roll now excuses 25 ms at a time.

**At 48 kbit/s,** with a queue of three packets, it still failed. There were three more causes, each hidden by the one before.

| Cause | Fix |
|---|---|
| The roll's handshakes got no turn on the full line within their 5 s. Calling it at once mended one payer of three. | A client opens those connections before its first long read. |
| Four copies shared the line, so none came at 2 kB/s. | A call's copies count together. |
| The answer to a ping waited behind the receipt for over 10 s, and the client closed a connection that was at work. | None. A wait of a minute was [undone](a-firewall-forgot-its-connections.md). |

Asking a crowded-out validator again made it worse. Asking for fewer copies changed nothing, since all four are asked before the first bytes come.

**Test.** `a_long_receipt_gets_through`, `so_it_does_although_no_handshake_gets_past_it` and `copies_that_share_a_slow_line_count_together`. The ping has none. A run at 48 kbit/s
takes a minute and depends on which packets the kernel drops, so CI has none.

**What is left.** At 24 kbit/s, or at 32 with seven validators, about a third of calls still end with "not now": the validators close the connections that get no turn, and those that remain may all be liars.
`--validator` needs no roll. `scripts/known-issues/issue_receipt_on_a_slow_line.py` shows it.
The Python client has none of these three fixes, and still fails at 48 kbit/s: `issue_python_receipt_on_a_slow_line.py`.

**Cost.** A client's first long read waits for a handshake, unless it has made short calls. A liar that trickles can delay a receipt by half the timeout, as it can a block.
