# A long receipt times out on a very slow line

**Found by** a model that [ran the first form of a weakened test](../checks/tests-weakened-before-0-7.md).

**How it shows.** On a line of 24 kbit/s with a queue of 300 ms, `receipt` for 2,000 transfers ends after its timeout of 10 s, although bytes still come. The error says that long answers need 1 Mbit/s.

**Cause.** We traced six such clients. Each took the first validator for silent, and opened connections to the other six within 2 s. In the traces that we read, those lost so many packets that they failed after 5 s, and the first had brought only a few kilobytes by the timeout.
A call outlasts its timeout only while proofs show that a quorum is live, since a liar's junk looks just like a slow answer. No such proof came in time.

**What we tried.** The first attempt sent no copy while bytes came on any of the client's other connections. All six clients still failed.
The second sent no copy at all, which is more than any rule could spare the line. All six failed again. Four had too few bytes or no proof after 10 s. Two were extended once, had 20 KB after 16 s, and then lacked the next proof, which the receipt itself crowded out.

**It is open.** What remains is to wait without proofs. That was [a bug of its own](junk-passed-for-a-slow-line.md), since one liar could then hold any call for minutes past its timeout.

**Test.** `scripts/known-issues/open/receipt_times_out_while_its_bytes_arrive.py` is expected to fail.
