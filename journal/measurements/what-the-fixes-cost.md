# What the fixes of 0.6.0 cost

**Result.** A long payment file takes about a third longer, and a validator uses a little more processor time. Little else stands out from the noise of one machine.

Release 0.5.0 (2b81bc3) and 096e6ec ran in turn, three times each, on one idle machine with 32 cores and no AVX-512 IFMA:

```sh
VALIDATORS=19 ACCOUNTS=200000 RATE=10000 SECONDS_EACH=10 scripts/measure.sh reference file kill-leader
```

Times are in ms.

| | 0.5.0 | With the fixes |
|---|---|---|
| Calm: p50 | 191, 188, 195 | 205, 201, 203 |
| Calm: p99 | 217, 232, 232 | 248, 230, 233 |
| Beside a file of 150,000 lines: p50 | 191, 191, 192 | 188, 201, 186 |
| The same: p99 | 268, 272, 262 | 269, 244, 284 |
| The file itself | 586, 684, 612 | 561, 758, 573 |
| Leader killed: p50 | 185, 205, 191 | 188, 191, 187 |
| The same: p99 | 651, 651, 647 | 688, 657, 657 |
| The same: longest wait | 836, 793, 813 | 850, 799, 870 |
| Cores of one validator, calm | 1.11, 1.25, 1.21 | 1.23, 1.29, 1.22 |

The fixes were not timed one by one. Those on a transfer's path are the check of every message, the ranks of batches, the charge for long turns, the meter's charge for
requests, and the date of a proposal.

**The second group of fixes** was timed in the same way, on 028c935. It adds the limit for narrow lines, and the clients' witnesses for each call. The 10 ms did not show again.

| | 0.5.0 | With the fixes |
|---|---|---|
| Calm: p50 | 193, 187, 181 | 187, 194, 187 |
| Calm: p99 | 221, 216, 212 | 216, 217, 212 |
| Beside the file: p50 | 182, 187, 186 | 186, 199, 179 |
| The same: p99 | 253, 231, 237 | 244, 236, 236 |
| The file itself | 532, 559, 602 | 612, 766, 517 |
| Leader killed: p50 | 185, 185, 181 | 190, 186, 181 |
| The same: p99 | 645, 672, 643 | 657, 659, 643 |
| The same: longest wait | 788, 858, 809 | 786, 836, 809 |
| Cores of one validator, calm | 1.01, 1.23, 1.47 | 1.29, 1.26, 1.31 |

**The third group** was timed on a0c1846. The file is slower in every run, most likely since [its later parts wait for the first one's receipt](../bugs/one-list-cut-in-two-ways.md).

| | 0.5.0 | With the fixes |
|---|---|---|
| Calm: p50 | 183, 190, 181 | 187, 190, 190 |
| Calm: p99 | 217, 217, 211 | 215, 218, 218 |
| Beside the file: p50 | 194, 180, 193 | 191, 185, 194 |
| The same: p99 | 234, 232, 270 | 239, 234, 228 |
| The file itself | 698, 498, 727 | 928, 793, 909 |
| Leader killed: p50 | 179, 186, 182 | 183, 178, 179 |
| The same: p99 | 645, 451, 639 | 659, 637, 657 |
| The same: longest wait | 788, 582, 788 | 801, 823, 846 |
| Cores of one validator, calm | 1.00, 1.23, 1.26 | 1.37, 1.23, 1.23 |

**The fourth group** was timed on 2e8048c. It adds the window for a full line, the order of batches without a timer, and the clients' check of parts. The mendings of its testing models' finds came later, and were not timed.

| | 0.5.0 | With the fixes |
|---|---|---|
| Calm: p50 | 180, 183, 199 | 187, 196, 189 |
| Calm: p99 | 211, 215, 221 | 216, 219, 220 |
| Beside the file: p50 | 191, 182, 186 | 189, 184, 193 |
| The same: p99 | 289, 243, 236 | 232, 241, 237 |
| The file itself | 614, 569, 596 | 715, 727, 932 |
| Leader killed: p50 | 193, 183, 184 | 196, 179, 188 |
| The same: p99 | 662, 672, 694 | 625, 668, 651 |
| The same: longest wait | 797, 864, 850 | 807, 836, 852 |
| Cores of one validator, calm | 0.96, 1.28, 1.24 | 1.38, 1.36, 1.34 |

**A first try said nothing.** With 49 validators and 20,000 transfers/s, such a machine is overloaded under both builds, and most transfers got no receipt in 10 s. Receipts a second, for 0.5.0 and 563b2b6:

| | 0.5.0 | With the fixes |
|---|---|---|
| `panel` | 4,521, 6,708, 12,574 | 4,619, 5,792, 10,210 |
| `raft` | 7,190, 7,286, 10,621 | 6,936, 7,963, 10,218 |
| `panel` beside a file | 8,240, 7,315, 11,290 | 6,349, 8,173, 6,746 |

**Not timed.** 49 separate machines, and the clients' added reads. `account` now asks 17 validators, and `transfer` makes one more read. A member's statement or feed first fetches the founding
accounts, which a model timed at 4 s for each million in Python, on every call.
