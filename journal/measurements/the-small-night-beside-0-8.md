# The small night beside 0.8.0

**Result.** When six validators restart at once, commit 76ab734b has a shorter tail than release 0.8.0 (87d85ec5). Its p99 was 647 to 676 ms against 823 to 901, and its longest wait was 797 to 829 ms against 1,077 to 1,155.
In the calm night and with liars, the two commits' ranges of median, p99 and longest wait overlap, so no gain is claimed there. No answer was found to be wrong, and every write was answered.

These things are worse under the later commit:

- With restarts, the median wait was 185 to 194 ms, against 180 to 183. Each run had two view changes, where two of the release's runs had one.
- The median validator's peak memory was about 5% higher in the calm night, and about 9% higher with restarts.
- The median run took about 5% more processor time. With liars, 18.4 to 19.7 cores were busy, against 16.4 to 18.1.
- With liars, the median wait was 262 to 266 ms, while two of the release's three runs had 200 and 207. The later commit also had the worst single run, with a p99 of 1,737 ms and a gap of 1,127 ms between receipts.

## The method

The two commits ran in turn, the release first, three times each and with no warm-up run, on an otherwise idle virtual machine of 32 AMD EPYC cores without AVX-512 IFMA.
Each was built and run as follows, as root. The release lacks `small_night.sh`, so both used the later commit's copy, with their own `run.py` and `report.py`.

```sh
cargo build --release --locked -p switchyard -p switchyard-drill
mkdir -p builds
cp target/release/switchyard builds/x
cp target/release/switchyard-drill builds/x-drill
RATE=8000 scripts/machines/small_night.sh "$PWD/builds" "$(mktemp -d)" x:night x:restart-16 x:liars
```

The script runs 19 validators and five clients with the distances of `wan5.toml`, 2,000,000 accounts and an uplink of 200 Mbit/s for each validator. The load is 8,000 writes and 16,000 reads a second.
Each case measures for 20 s after 5 s of load. Six validators are killed and restarted 5 s in, or lie throughout, in which case their members send nothing. The two commits did not share seeds.

## Every run

Waits and gaps are in ms. View changes and peak memory are those of the median validator that neither restarted nor lied. With restarts, view changes are counted over the 15 s after the restart. Stolen cores are the host's share from `/proc/stat`, as a mean.

| Case | Commit | Run | Median | p99 | Longest | Held p99 | Read p99 | Longest gap | Writes/s | Reads/s | View changes | Peak MB | Busy cores | Stolen cores |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Calm | 0.8.0 | 1 | 175 | 210 | 225 | 415 | 203 | 13 | 8,004 | 15,971 | 0 | 316 | 20.2 | 1.38 |
| Calm | 0.8.0 | 2 | 193 | 308 | 356 | 602 | 233 | 17 | 8,095 | 16,021 | 0 | 324 | 18.3 | 2.51 |
| Calm | 0.8.0 | 3 | 170 | 204 | 214 | 402 | 199 | 8 | 7,996 | 15,990 | 0 | 311 | 19.7 | 0.30 |
| Calm | 76ab734b | 1 | 174 | 204 | 214 | 403 | 196 | 10 | 7,945 | 16,053 | 0 | 329 | 20.0 | 0.16 |
| Calm | 76ab734b | 2 | 172 | 205 | 216 | 403 | 198 | 9 | 8,003 | 15,966 | 0 | 335 | 20.2 | 0.44 |
| Calm | 76ab734b | 3 | 177 | 222 | 251 | 434 | 203 | 12 | 8,025 | 15,986 | 0 | 331 | 20.1 | 1.42 |
| Restarts | 0.8.0 | 1 | 180 | 901 | 1,155 | 1,692 | 641 | 600 | 7,998 | 15,975 | 2 | 347 | 19.7 | 0.53 |
| Restarts | 0.8.0 | 2 | 183 | 823 | 1,077 | 1,339 | 616 | 482 | 8,056 | 15,998 | 1 | 368 | 19.2 | 0.90 |
| Restarts | 0.8.0 | 3 | 180 | 862 | 1,114 | 1,393 | 670 | 322 | 7,992 | 15,990 | 1 | 341 | 19.2 | 0.61 |
| Restarts | 76ab734b | 1 | 190 | 647 | 797 | 1,040 | 322 | 504 | 7,929 | 16,057 | 2 | 378 | 20.1 | 0.05 |
| Restarts | 76ab734b | 2 | 194 | 676 | 817 | 1,176 | 350 | 468 | 7,984 | 15,974 | 2 | 391 | 20.3 | 0.71 |
| Restarts | 76ab734b | 3 | 185 | 655 | 829 | 1,081 | 323 | 525 | 8,005 | 15,980 | 2 | 375 | 20.4 | 0.14 |
| Liars | 0.8.0 | 1 | 200 | 303 | 408 | 569 | 210 | 118 | 7,423 | 14,794 | 0 | 323 | 18.1 | 1.84 |
| Liars | 0.8.0 | 2 | 289 | 1,053 | 1,360 | 1,884 | 472 | 658 | 7,303 | 14,516 | 2 | 352 | 16.4 | 0.96 |
| Liars | 0.8.0 | 3 | 207 | 1,380 | 1,831 | 2,433 | 641 | 527 | 7,299 | 15,060 | 4 | 360 | 16.9 | 0.18 |
| Liars | 76ab734b | 1 | 266 | 412 | 575 | 920 | 212 | 217 | 7,424 | 15,063 | 0 | 349 | 19.7 | 0.73 |
| Liars | 76ab734b | 2 | 262 | 335 | 384 | 649 | 208 | 92 | 7,451 | 14,855 | 0 | 355 | 18.9 | 0.56 |
| Liars | 76ab734b | 3 | 264 | 1,737 | 1,974 | 2,163 | 223 | 1,127 | 7,449 | 14,860 | 3 | 370 | 18.4 | 0.69 |

In the release's second run, `bench` fell behind its schedule in the calm night and with restarts, which makes those two rows doubtful. In its third run with liars, 754 reads went unanswered, and the failure was `busy`. The report found no trouble in the later commit's runs.

Whole runs took 1,979, 1,838 and 1,898 s of processor time under the release, and 1,984, 1,994 and 2,002 s under the later commit.
The host stole more during the release's restarts, but the later commit's run with 0.71 stolen cores still had a shorter tail than all three. The liars keep changing their lies, so 20 s is a small sample of them.
These runs say nothing about 49 validators, separate machines or the night's full rate.
