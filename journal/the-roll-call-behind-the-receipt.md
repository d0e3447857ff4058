# The roll call waited behind the receipt

**Found by** a model that tested [the roll call](junk-passed-for-a-slow-line.md), which had caused it.

**How it showed.** At 120 kbit/s and `--timeout 10`, `receipt` of 2,000 transfers gave up at 10 s while its bytes arrived.

**Causes.** A receipt went as a short message, so it was soon asked of every validator, and the roll used the same connections. The roll also began at half the timeout, just when a second sender joined the line.

**Fix.** A receipt is a long message. The roll goes over the connections that the call does not use. It begins at a quarter of the timeout, or sooner if that leaves it under 5 s, in Python too.

**What failed.** A third set of connections for the roll mended one payer of three. Its handshakes had to get past four copies of the receipt.

**Found on the way.** `junk_at_the_rate_of_a_slow_line_prolongs_no_wait` failed in 5 runs of 300. If a liar was asked just before the timeout, the roll opened only then, and the call was granted a second before the roll
had failed. An open roll now excuses 25 ms at a time.

**What is left.** At 48 kbit/s with a queue of three packets and `--timeout 10`, new connections get no turn on the line in time, and the call ends with "not now". So it does at 24 kbit/s with the default timeout, and at 32 with seven validators. `--validator` needs no roll.
The first roll fails after 5 s, which is the limit on connecting. Calling it after half a second, or at once, mended one payer of three. `scripts/known-issues/issue_receipt_on_a_slow_line.py` shows it.

**Test.** `a_long_receipt_gets_through`. **Cost.** A liar that trickles can delay a receipt by half the timeout, as it can a block.
