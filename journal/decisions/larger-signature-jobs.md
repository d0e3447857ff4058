# Larger jobs of signature checks

## The problem

The verifiers were the largest part of a validator in the night: 0.59 of 2.3 cores on 49 machines of Zen 5. Their metrics showed 225 jobs a second, of about 450 signatures each.
Jobs started at 96 KiB and ended at 128. Those sizes came from timings with 20 keys, and the night has 1,000.

A batch check decompresses each distinct key once, and gives it one term with a full scalar. So a job is cheaper both for being large and for repeating its keys.
These are microseconds for each signature on a Xeon of the Ice Lake generation, as the least of 15 tries, with each key drawn at random.

| Signatures in a job | 100 | 300 | 450 | 1,000 | 1,200 | 2,000 | 4,000 |
|---|---|---|---|---|---|---|---|
| 20 keys | 6.1 | 5.5 | 4.3 | 3.3 | 3.1 | 2.9 | 2.7 |
| **1,000 keys** | 10.6 | 7.1 | **6.2** | 5.0 | 4.7 | **3.9** | 3.3 |
| 4,000 keys | 10.8 | 7.5 | 6.8 | 5.6 | 5.2 | 4.8 | 4.3 |

We had taken 4.4 µs for the floor. It is not one, since the cost keeps falling far beyond a job of 128 KiB.

## The choice

A job of 2,000 takes 8 ms, and one of 450 takes 3. That matters only where somebody waits for the job.

- **The leader and its panel keep short jobs,** since every proposal waits for them. With a backlog, a job takes a quarter of it, up to 512 KiB. So a machine that falls behind checks more cheaply.
- **The other followers let batches gather** for up to 512 KiB, or two proposals' time under a heavy load. A busy origin's batches usually reach them before the proposal that names them.
- **When a proposal waits,** such a follower checks that proposal's batches by themselves. The rest goes to another thread.

Below 96 KiB for each proposal nothing changes, so the reference load is as it was. Networks whose leader carries no batches keep short jobs everywhere.

## What was not built

- **One job for each proposal, everywhere,** would cost 4.2 µs a signature by the table, and put about 4 ms more on the panel's path and again on the leader's.
- **Keeping the keys decompressed** needs a batch equation of our own. Decompression is a sixth of the verifier, and under half of that is for keys.
- **Decoding into reused memory** would end the verifiers' 1.2 allocations for each submission, which are about 1% of their time. The check of a batch's form decides what is valid, so we left it with the one decoder.

## What it costs

A follower whose batches come just before their proposal checks up to a whole proposal in one job, which is about 4 ms longer. That is so where the busy origins are beside the leader.
A false signature spoils a job four times as large. Its batches are then checked one by one as before, and their sender is barred.
