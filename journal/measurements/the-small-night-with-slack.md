# The small night with slack, beside 0.8.0

**Result.** With six liars, commit 15c92eb4 had a shorter longest wait than release 0.8.0 (87d85ec5): 364 to 1,180 ms against 2,556 to 5,603.
Its p99 was 286, 290 and 967 ms against 838, 1,425 and 5,177, so those ranges overlap, as do the ranges of the median wait.
The release left reads unanswered in all three runs with liars, and the later commit left none. No answer was found to be wrong, and every write was answered.

These things are worse under the later commit:

- Two of its three calm runs were slower. Their median wait was 186 and 188 ms against the release's 172 to 174, their p99 was 253 and 241 ms against 204, and their longest wait was 310 and 282 ms against 215 to 218.
  The host stole 1.55 and 2.99 cores in those runs, and at most 0.54 in the release's. The other calm run lost 0.12 cores and matched the release. The theft may explain the difference, but these runs do not prove it.
- The median run took 4.5% more processor time, and all three runs took more than any of the release's.
- With liars, the median run had 7,400 writes a second against 7,938, although the ranges overlap.

## The method

The two commits ran in turn, the release first, three times each and with no warm-up run, on an otherwise idle virtual machine of 32 AMD EPYC cores.
Both used the `small_night.sh` of commit 4cea46c5, with their own `run.py` and `report.py`. That version limits only the uplinks, whereas the version in 15c92eb4 also limits the downlinks.
Each commit was built and run as follows, as root.

```sh
git show 4cea46c5:scripts/machines/small_night.sh > small_night.sh
chmod +x small_night.sh
cargo build --release --locked -p switchyard -p switchyard-drill
mkdir -p builds
cp target/release/switchyard builds/x
cp target/release/switchyard-drill builds/x-drill
RATE=8000 ./small_night.sh "$PWD/builds" "$(mktemp -d)" x:night x:liars
```

The script runs 19 validators and five clients with the distances of `wan5.toml`, 2,000,000 accounts and an uplink of 200 Mbit/s for each validator. The load is 8,000 writes and 16,000 reads a second.
Each case measures for 20 s after 5 s of load. In the case with liars, six validators lie throughout, and their members send nothing. Each commit supplied its own liars and its own `bench`, and the two did not share seeds.

## Every run

Waits and gaps are in ms. Stolen cores are the host's share, as the median validator saw it.

| Case | Commit | Run | Median | p99 | Longest | Held p99 | Read p99 | Longest gap | Writes/s | Reads/s | Unanswered reads | Stolen cores |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Calm | 0.8.0 | 1 | 174 | 204 | 215 | 402 | 201 | 10 | 7,992 | 15,979 | 0 | 0.37 |
| Calm | 0.8.0 | 2 | 172 | 204 | 216 | 402 | 200 | 9 | 7,985 | 16,003 | 0 | 0.25 |
| Calm | 0.8.0 | 3 | 172 | 204 | 218 | 402 | 199 | 10 | 8,012 | 15,983 | 0 | 0.54 |
| Calm | 15c92eb4 | 1 | 186 | 253 | 310 | 503 | 211 | 17 | 7,964 | 15,949 | 0 | 1.55 |
| Calm | 15c92eb4 | 2 | 174 | 204 | 220 | 402 | 198 | 11 | 8,030 | 16,042 | 0 | 0.12 |
| Calm | 15c92eb4 | 3 | 188 | 241 | 282 | 470 | 208 | 26 | 7,983 | 15,960 | 0 | 2.99 |
| Liars | 0.8.0 | 1 | 353 | 5,177 | 5,603 | 6,013 | endless | 2,149 | 7,960 | 13,806 | 24,608 | 0.17 |
| Liars | 0.8.0 | 2 | 237 | 1,425 | 2,556 | 2,376 | 674 | 389 | 7,218 | 14,780 | 2,066 | 0.33 |
| Liars | 0.8.0 | 3 | 210 | 838 | 2,703 | 1,974 | 662 | 527 | 7,938 | 15,435 | 275 | 1.02 |
| Liars | 15c92eb4 | 1 | 231 | 967 | 1,180 | 1,401 | 202 | 423 | 7,400 | 14,869 | 0 | 0.20 |
| Liars | 15c92eb4 | 2 | 203 | 290 | 441 | 571 | 207 | 79 | 7,618 | 15,111 | 0 | 0.16 |
| Liars | 15c92eb4 | 3 | 237 | 286 | 364 | 557 | 210 | 99 | 7,301 | 14,611 | 0 | 0.09 |

The reported failure of the release's unanswered reads was `busy`. In its first run, more than one read in a hundred went unanswered, so the reads have no p99. The report found no trouble in the later commit's runs.

Whole runs took 1,192, 1,236 and 1,265 s of processor time under the release, and 1,292, 1,266 and 1,291 s under the later commit.
The liars keep changing their lies, so 20 s is a small sample of them. In [the earlier comparison](the-small-night-beside-0-8.md), the same release had a p99 of 303 to 1,380 ms and a longest wait of 408 to 1,831 ms with liars, which overlap the later commit's figures here.
These runs say nothing about restarts, 49 validators, separate machines or the night's full rate.
