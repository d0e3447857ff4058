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
- **When a proposal waits,** such a follower checks that proposal's batches first, and adds others only up to 128 KiB. The rest goes to another thread.

Below 96 KiB for each proposal nothing changes, so the reference load is as it was. Networks whose leader carries no batches keep short jobs everywhere.

## Results

The simulator ran `load --cores 8 --tagged --busy 3,4 --packet-us 3 --byte-ns 3 100000x3` among 49, for one seed. We listed its jobs in the last 1.5 s, and priced each by the row for 1,000 keys.
The simulator itself charges 9 µs for any signature, so its waits show the cost of larger jobs and none of the gain. No real validator's cores were measured.

| | Signatures in a job, outside the panel | µs for each | p50 / p99 in the third second |
|---|---|---|---|
| Before | 409 | 6.3 | 160 / 185 |
| **As kept** | 657 | **5.5** | 161 / 185 |
| [Hurrying only a proposal's own batches](larger-signature-jobs-exact-hurry.patch), on a later commit | 924 | 4.9 | 160 / 186 |

So 28 of 49 validators save an eighth of their verifiers' time, or about 0.08 cores. We had expected a third. But a proposal whose check is running still hurries whatever else waits, and an urgent job still fills up with it.

The patch ends both. It was not kept, since two tests of starved machines under a light load then missed their limits: a starved leader added 83 ms against 49 and a limit of 80, and starved followers 29 against 24 and a limit of 25.
We did not trace that. Small batches are probably better checked at once, so the next thing to try is the patch only where 16 KiB or more would be left waiting.

## What was not built

- **One job for each proposal, everywhere,** would cost 4.2 µs a signature by the table, and put about 4 ms more on the panel's path and again on the leader's.
- **Keeping the keys decompressed** needs a batch equation of our own. Decompression is a sixth of the verifier, and under half of that is for keys.
- **Decoding into reused memory** would end the verifiers' 1.2 allocations for each submission, which are about 1% of their time. The check of a batch's form decides what is valid, so we left it with the one decoder.

## What it costs

A follower whose batches come just before their proposal checks up to a whole proposal in one job, which is about 4 ms longer. That is so where the busy origins are beside the leader.
A false signature spoils a job four times as large. Its batches are then checked one by one as before, and their sender is barred.
