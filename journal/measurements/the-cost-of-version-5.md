# What ledger version 5 and the other fixes cost

**Result.** On one machine, the waits under commit 10e2e3fe overlap with those under release 0.8.0 (87d85ec5) in every case: calm, with restarts and with liars. So no gain or loss in speed is claimed.
In the calm night of 19 validators, the median validator's peak memory is about 3% higher, at 314 to 316 MB against 306 to 308. No answer was found to be wrong.

Three things look worse, though three runs cannot tell them from noise:

- With liars, two of the later commit's runs had a median wait of 302 and 502 ms, against 205 to 232 under the release. Reads went unanswered in two of its runs, and in one of the release's.
- With restarts, the longest gap between receipts was 445 to 521 ms, against 308 to 449.
- The later commit's first run was slower at 70,000 a second and in the calm night. The host stole about three cores during both. In its calm night with the least stolen time, its median and p99 lay within the release's range.

## The method

The two commits ran in turn, the release first, three times each, on an otherwise idle virtual machine of 32 AMD EPYC cores without AVX-512 IFMA. Each was built with:

```sh
cargo build --release --locked -p switchyard
cargo build --release --locked -p switchyard-drill --target-dir target/drill
```

Each run had the two parts below. Every network was new, and so of ledger version 4 under the release, and of version 5 under the later commit.
Times are in ms unless marked, in the order of the runs. No run was left out. Stolen cores are the host's share from `/proc/stat`, as a mean over the case.

## Four validators

One network from `switchyard testnet --validators 4 --accounts 100000` took `switchyard bench --seconds 8 --seed 1` three times: with `--rate 20000`, with `--rate 70000`, and with `--night --rate 30000`.
The night has holds and accepts, whose labels version 5 keeps in the state.

| | 0.8.0 | 10e2e3fe |
|---|---|---|
| 20,000/s, median | 15.0, 15.2, 15.4 | 16.8, 14.9, 14.7 |
| 20,000/s, p99 | 30.8, 30.8, 31.3 | 34.6, 29.8, 28.9 |
| 20,000/s, longest | 45.4, 41.2, 42.9 | 49.3, 41.5, 45.3 |
| 20,000/s, stolen cores | 0.00, 0.00, 0.00 | 0.25, 0.00, 0.00 |
| 70,000/s, median | 18.3, 18.6, 18.6 | 22.7, 18.6, 17.4 |
| 70,000/s, p99 | 37.1, 36.1, 37.0 | 58.5, 38.0, 34.4 |
| 70,000/s, longest | 49.7, 51.5, 52.6 | 82.2, 54.1, 49.7 |
| 70,000/s, stolen cores | 0.01, 0.02, 0.05 | 3.09, 0.25, 0.04 |
| Night, median | 14.7, 14.9, 14.9 | 15.1, 14.8, 14.7 |
| Night, p99 | 29.8, 28.2, 28.8 | 28.9, 28.9, 27.8 |
| Night, longest | 50.6, 39.4, 38.4 | 42.4, 47.5, 37.1 |
| Night, p99 of held payments | 51.3, 48.3, 49.5 | 49.7, 49.5, 47.5 |
| Night, p99 of reads | 19.8, 19.9, 20.1 | 20.2, 20.0, 19.9 |
| Night, stolen cores | 0.01, 0.03, 0.02 | 0.28, 0.12, 0.02 |

Every run kept its rate to within 0.3%, and so did the night's 60,000 reads a second. Nothing was refused or unanswered.

## The night in small

Nineteen validators and five clients ran under `scripts/machines/run.py`, each on a loopback address of its own, with the distances of `wan5.toml` and 2,000,000 accounts. `tc` limited each validator's uplink to 200 Mbit/s.
The load was `bench --night --rate 8000 --busy-members 3-4`, which has 16,000 reads a second. Every case had a new seed, so the two commits did not share seeds. The six victims were validators 2, 5, 8, 11, 14 and 17.

The cases are those of `scripts/machines/plan.py`, shortened. After 5 s of warm-up, `night` and `liars` measured for 15 s, and `restart-16` for 20 s, with the restart 5 s in. The figures are from `scripts/machines/report.py --tables`.

| Calm (`night`) | 0.8.0 | 10e2e3fe |
|---|---|---|
| Median | 170, 170, 172 | 186, 175, 170 |
| p99 | 204, 203, 203 | 228, 207, 204 |
| Longest | 224, 212, 212 | 257, 226, 216 |
| p99 of held payments | 402, 402, 401 | 443, 409, 402 |
| p99 of reads | 200, 200, 199 | 209, 203, 200 |
| Writes a second | 7,975; 8,033; 7,976 | 8,042; 8,003; 7,994 |
| Reads a second | 15,957; 15,988; 16,032 | 15,999; 16,059; 15,951 |
| Median validator's peak memory, MB | 306, 308, 306 | 316, 316, 314 |
| Busy cores of the machine | 20.1, 20.4, 19.7 | 19.9, 20.0, 20.2 |
| Stolen cores | 0.19, 0.17, 0.13 | 2.71, 1.41, 0.42 |

| Six restart at once (`restart-16`) | 0.8.0 | 10e2e3fe |
|---|---|---|
| Median | 173, 180, 185 | 185, 181, 177 |
| p99 | 729, 958, 879 | 877, 887, 842 |
| Longest | 934; 1,061; 1,090 | 1,106; 995; 1,081 |
| p99 of held payments | 1,323; 1,716; 1,434 | 1,356; 1,577; 1,356 |
| p99 of reads | 496, 653, 684 | 688, 498, 670 |
| Longest gap | 336, 308, 449 | 521, 507, 445 |
| Writes a second | 7,976; 7,993; 7,992 | 8,001; 7,981; 7,990 |
| Reads a second | 15,958; 15,999; 16,046 | 15,994; 16,030; 15,936 |
| Seconds until the last victim was ready | 0.8, 0.9, 0.8 | 1.0, 0.8, 0.8 |
| Median validator's peak memory, MB | 353, 351, 363 | 369, 358, 350 |
| Stolen cores | 0.04, 0.21, 0.19 | 0.74, 0.39, 0.65 |

In the later commit's third run with restarts, `bench` fell behind its schedule, which makes that run's figures doubtful.

| Six lie (`liars`) | 0.8.0 | 10e2e3fe |
|---|---|---|
| Median | 232, 214, 205 | 199, 302, 502 |
| p99 | 497; 684; 1,905 | 694; 1,012; 1,905 |
| Longest | 596; 838; 3,310 | 983; 1,360; 3,187 |
| p99 of held payments | 891; 1,143; 2,638 | 1,010; 1,544; 3,236 |
| p99 of reads | 342, 249, unanswered | 715, 737, unanswered |
| Longest gap | 106, 266, 335 | 109, 809, 439 |
| Writes a second | 7,598; 7,677; 7,377 | 8,680; 7,144; 7,475 |
| Reads a second | 14,995; 15,022; 14,307 | 15,558; 14,527; 13,795 |
| Reads unanswered | 0; 0; 7,040 | 1,145; 0; 17,582 |
| Median validator's peak memory, MB | 332, 332, 320 | 354, 326, 358 |
| Stolen cores | 1.43, 2.06, 0.08 | 0.09, 0.37, 0.79 |

Where reads went unanswered, the failure that `bench` reported was `busy`. In all three cases every write was answered, and all answers were checked.
The liars keep changing their lies, so 15 s is a small sample of them: the release's own p99 varies almost fourfold. Stolen time does not explain the later commit's slower runs with liars, and no cause was looked for.

## What was not timed

These runs say nothing about 49 validators, separate machines, the night's full rate, the adapter, an upgraded network, or commits after 10e2e3fe.
No rate reached the network's capacity, and no run was long enough to show how the state grows.
