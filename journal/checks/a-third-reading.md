# A third reading, and the main job on a founded network

A model that had written none of the code read the fixes that followed [the second reading](a-second-reading.md), and tried them as a user.
All times are from one 32-core machine that other work kept at a load average of 30 to 120, so compare only within a row.

## Found and mended

| Input | Seen | Cure |
|---|---|---|
| Named payments on a network that ran release 0.3.0 for over a week | At 20,000/s most failed unsent. Python made about 300 a second. | Names share one question, [below](#one-question-for-many-names) |
| 100 reruns while the witnesses are silent | Each asked them all as it gave up: 100 questions to each | A call waits for its turn for only nine tenths of its timeout |
| `1234,567`, `1,23e+06` or `1,23E6` between commas | 1,234 or 1 was to be paid | Each is a doubt. An unquoted reference of three digits now always needs quotation marks or the total. |
| A name of 65 bytes in the file of Python's service | By reading: it was stored, and every later run failed | The service signs a line before it stores it. It also says why it is waiting. |
| Orders of kinds 5 and 6 | The formats page and Python's reader had both, and the vectors neither | Both have vectors |
| SIGTERM during a long start | Mended, but no test showed it | A test holds the start at a genesis that never comes |

The word of f + 1 on an old receipt makes no storm on a slow network. Its second counts back from when the call began, so a late receipt is still fresh.
Calls share the question, and a process has one open at most. A client that reaches only its own validator must now say so, as the changelog does.

## One question for many names

A liar can have a name ordered that only release 0.3.0 has paid, so clients [ask f + 1 validators first](../decisions/old-names-from-peers.md). Each payment did that alone, with
`GetNames`. That is 17 signed answers among 49, each after a quorum's word on freshness, and all again every 200 ms during a stall.

| Option | Verdict |
|---|---|
| Leave it to `for_new_names` | The default would still fail at the reference load, and Python has no such call. |
| Clients fetch a filter of all old names | Megabytes for each command, and validators' copies differ. |
| Several names in one `GetNames` | One doubtful name would fail the rest, and the wait for a quorum would stay. |
| **A call that only says which names may be old. Those alone get `GetNames`.** | Chosen. Version 1 has ended, so the answer cannot be stale. |

Seven validators, upgraded after eight days under 0.3.0, with `bench --rate 20000 --seconds 6 --named` and Python's `bench.py --named`. The runs alternated. The old binary had the
`sim` profile, and the new one was a release build.

| | Before | Now | Now, without names |
|---|---|---|---|
| Settled, of about 150,000 | 22,880; 28,927; 54,574 | all | all |
| p99, in ms | | 158; 487; 94 | 90; 117; 483 |
| Python, payments a second | 322; 179; 351 | 8,465; 7,145; 5,617 | 7,069; 7,260; 8,553 |

In one run each with a stall of 8 s at 2,000/s, the longest named payment took 13.7 s before and 8.3 s now. One without a name took 8.2 s.

**What it costs.** On such a network a named payment still waits for one round trip to f + 1 validators. We did not time that over a wide area.

## Left as it is

| Case | Why |
|---|---|
| Where no honest validator has all the names of 0.3.0, a liar can forge a whole record, and a lost name can then pay again | Without the liar, such a network takes names only under `accept_lost_names`, with the same risk. So the liar spares operators a question, and changes no payment. Demanding f + 1 records would stop all names on an honest network with one archive. It is [demanded now](../decisions/old-names-from-peers.md). |
| Three files under one name, each sharing a payer with the next, can all lose: 1 of 12 races | Nothing is paid, and each says `conflict`. To know that its rival has lost, a job would have to see payers that are not its own. |
| `12,3456` pays 12 | Invoice numbers of four digits are ordinary, and amounts with four decimals are not. Most such files were [refused later](../decisions/judging-each-row-alone.md#longer-numbers). |
| A file with 100,000 payers takes 2.7 to 3.5 s, where 0.4.0 takes 1.9 to 2.8 s | Six runs each, in alternating pairs. [Claims](../decisions/claiming-a-name.md) double the submissions, and the processor time of the command and the validators with them. |
| A survivor of a recovery halts, and another of four loses its disk | Payments wait for a second recovery, as the second reading found. |

## The two small services

Each was copied from its page unchanged, and run against four validators: 1,500 invoices in Rust and 40,000 in Python. Each was killed ten times before it had finished. Meanwhile a validator
was killed, the quorum was away for over a minute, and the service's own store was deleted. Every payee's balance was then exact.

## A founded network

Four validators were founded with `genesis add`, `sign` and `init`, on a real disk, with a release build. The 20 million accounts shared 2 million keys. That network ran once, and the smaller one twice.

| | 2 million accounts | 20 million | Required, with 2 million |
|---|---|---|---|
| `transfer`, five a run | 18 to 80 ms; 19 MB | 22 to 44 ms; 19 MB | 100 ms; 40 MB |
| `receipt`, `verify`, `balance`, `block`, `status`, `credits`, `account` | 10 to 28 ms | 8 to 26 ms | |
| `statement` of an account; of a member | 0.15 s; 0.7 to 1.0 s | 0.13 s; 7.1 s | |
| `audit` | 3.6 s; 350 MB | 28 s; 3.1 GB | |
| `submit` with 100,000 payers | 3.6 and 5.8 s | 2.3 s | |
| A restart after `kill -9`, until `/readyz` | 0.35 s | 1.4 to 1.8 s | 2 s |
| The same, with that file's 200,000 submissions to replay | 1.4 to 2.1 s | 2.7 to 4.1 s | |
| Python, named payments a second | 5,100 to 6,600 | 10,000 | 5,000 |
| Python's slowest at 2,000/s when its validator freezes | 184 to 396 ms | 345 ms | 700 ms |
| The last `genesis add`; `genesis sign`; `init` | 4 s; 3 s; 6 s | 27 s; 28 s; 41 s, each with 3.5 GB | |

`/livez` answered within 0.3 s at every restart. A restart replays up to 40 s of load, so at 20,000/s it can take longer than any of these.

On a test network of 2 million accounts at 20,000/s, names cost nothing that we could see. The p99 was 57, 108 and 96 ms with them, and 81, 98 and 94 ms without.
