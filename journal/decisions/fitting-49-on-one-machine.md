# Fitting 49 validators on one machine

**Problem.** The first version took 0.57 core a validator at 20,000 transfers/s, which fills 32 cores: its threads
waited for a core longer than they ran. `perf` gave clients' signatures 24%, TCP and TLS 27%, votes' signatures 9% and
context switches 7%. Most of that goes by the packet and by the job, not by the transfer.

**Trials.** 49 validators, 2 million accounts, `pbft`, `wan5.toml`, a fixed pace, one 5 s run a row. *Other* is what
else ran on the machine, the load generator included; a row with much of it is not comparable with the rest.

| Pace | Small batches ride | Signature job | Also | p50 / p99, ms | Cores each | TCP segments/s each | Other cores |
|---|---|---|---|---|---|---|---|
| 12 ms | no | 32 KiB | | 183 / 249 | 0.59 | 11,792 | 1.6 |
| 20 ms | no | 32 KiB | 1 ms nap | 171 / 241 | 0.54 | 10,753 | 2.0 |
| 20 ms | yes | 32 KiB | 1 ms nap | 174 / 239 | 0.51 | 7,508 | 4.2 |
| 20 ms | yes | 32 KiB | | 166 / 231 | 0.53 | 8,062 | 2.3 |
| 20 ms | yes | 32 KiB | verifier and executor at nice 5 | 168 / 234 | 0.56 | 8,105 | 1.8 |
| 20 ms | yes | 64 KiB | 1 ms nap | 165 / 229 | 0.50 | 8,162 | 1.3 |
| 20 ms | yes | 64 KiB | | 163 / 227 | 0.53 | 8,431 | 1.0 |
| 16 ms | yes | 64 KiB | 1 ms nap | 165 / 229 | 0.50 | 8,532 | 3.1 |

Without added delay, the first row's settings gave 55 / 92 ms, and the last row's without the nap 45 / 82 ms.

- *Riding*: a batch of up to 4 KiB waits up to 10 ms for the next vote to each peer but the leader, and shares its packet.
- *Nap*: the consensus thread wakes at most once a millisecond.
- A signature costs about 4.6 µs in a job of 128, 4.3 µs in one of 256 and 3.7 µs in one of 512.

**Choice.** Riding and the larger jobs. The pace now follows the load. Naps and priorities are left out: neither gained
anything on a quiet machine, and a nap delays every hop on a machine that has cores to spare.

**Cost.** A follower may get a small batch up to 10 ms later than before.

**What misled.**

- Beside builds, one setting gave a p99 of 308 ms and then 1,069 ms, and naps looked like a gain of 60 ms.
- The load generator had one thread, which was never idle on a full machine and added its own queue to the waits.
- Riding at first raised the signature jobs from about 90 to 158 a second, since each late batch hurried one. A check
  is now hurried only once a proposal has all its batches.
- Another 32-core machine carried less than the full load under all of 24 settings, its verifiers taking 0.3 core each.
  It probably lacked AVX-512 IFMA; that was not checked.
