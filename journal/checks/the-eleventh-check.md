# The eleventh check

These are the results for the second group of fixes of 0.6.0, as they came. A model that wrote none of the code ran them, on release builds, as separate processes on one busy machine.

## Scripts

Of 124 scripts, 115 passed on 62bd53a, and one was cut off for lack of time. None of the scripts for the bugs of 0.5.0 failed. Those that need a patched liar ran only on earlier builds, where one of twelve failed.

| Failed | Was |
|---|---|
| Three | Known issues: connections' resident memory, an unapproved decision, and `--only-refused` on a program's list |
| Two, and the liar's | New with the limit for narrow lines: an outage, another sender's queue, and a liar's requests |
| One | A switch out of `raft` after new disks had caught up |
| Two | Regressions: `receipt` on a slow line, and the advice of `recover propose` |

A network of 0.5.0 was upgraded by the changelog's steps under each protocol, and every validator voted.

## A record of clients

Seven validators ran for 100 s, with kills, pauses, harmed disks, cuts, switches, new keys, recoveries and accepted losses. The checker shares no code with the product.

| Starting under | Answers on 62bd53a | Faults | Lines that broke |
|---|---|---|---|
| `panel` | 87,957 | 17 | None |
| `pbft` | 95,207 | 26 | None |
| `hotstuff` | 72,940 | 17 | None |
| `raft` | 79,622 | 22 | None |

Three of four earlier runs, on 028c935, did break lines. They shared their processors with other work, and made 193 to 525 blocks. The same seeds later made over 3,000 each, and every line held.

- Under `panel` and `hotstuff`, progress and service broke, with gaps of 9.4 and 6.2 s.
- Under `raft`, one validator gave no receipt for 10.5 s. Seven more lines broke around an accepted loss, all about the blocks that it gave up. The testing model corrected the checker, and these held on the same record.

Starved processors are the likely cause of the gaps. That was not traced.
