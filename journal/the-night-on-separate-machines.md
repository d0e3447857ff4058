# The night on separate machines

## The questions

One machine of 32 cores carries about 10,000 transfers a second among 49 validators, which is a tenth of the night. Its parts have been measured alone: the
routing in the simulator, and one validator's stages, reads and state on a few cores. That leaves questions which only separate machines can answer.

1. Do machines with packets of 1,500 bytes carry the night's bytes at all, and which thread or line fills first? Each validator gets the same bytes
   however many there are, so 15 validators and five clients are enough to ask this.
2. If they do, what is the p99 among 49, and is the reference load as quick as under 0.6.0?
3. Which waits do a few slow machines set for everybody? Fifteen validators cannot answer that. Their sites have three members, so parity
   covers no relay at all, and their batches are a third of the size. It takes sites of ten, and so 49 validators.
