# Refereeing manifests

A model that wrote none of the code checked [the backstop's](../decisions/the-backstop.md) newest parts against it, and the changes that came with them.

## Three ways to keep a leader from what it owes

The argument says that whatever is owed, the leader has the time to fetch. One lying origin could make that false. Each way has a test in
`mempool/tests.rs` that failed first.

| The origin's move | What happened | Now |
|---|---|---|
| It lists one queue in a new manifest every 100 ms, each gone before the leader has fetched it | A batch's clock ran on from one to the next, and work was overdue after 3.7 s | Each manifest has its own clocks. An honest origin keeps one until it is served, so the bound is the same. |
| It keeps its share at the leader full of decoys in quarantine | Each fetched batch displaced the one before, and 1 of 500 stayed | One that is available is marked so as it comes, and all 500 stay |
| It repeats one batch throughout a manifest | The leader asked each holder for it once for each repeat. Among 49, that is 13 s of a holder's ration. | Repeats are dropped |

The first and third were also tried on whole simulated networks, and deposed no leader there even before the mending. For the first, liars must probably time
their holdings to each honest validator's heartbeats, which that test does not. The second was not tried on a network.

These found nothing: rival manifests with false holdings from two liars of seven, for each number of honest holders; and 16 liars of 49 that keep full shares from
the leader. Those shares settled within 2 s with no turn of the backstop, although the leader changed. The fuzzing of frames had no rule for the new
messages, and its calm networks send no manifest. It now changes manifests, answers, requests and holdings. Nothing panicked or passed its budget.

The rule for a summons above 96 validators was only read, and no fault was found. The 57 s remain argued, not measured.

## The test of an outage

Its first version lost frames silently for 6 s. Run again, four origins under `panel` still had 87 payments open each after 2 s, sent one manifest each, and had
none after 2.5 s. No turn was called. A batch that is lost with no link going down is sent again only after up to 4 s, so those queues were truly old while others of
their batches were served. That is the rule's condition for a manifest. The first version was wrong to forbid one, and hid no fault.

## An honest overload

Under `hotstuff` with jobs of up to 800 ms, two seeds of four reached the backstop. A trace showed batches certified after 3 to 3.5 s, with a grace of about 2.2 s.

| Option | Seeds of 8 with a turn |
|---|---|
| Stretch the time allowed for size while disks are slow | 2 |
| **Add to each sync the time by which this validator's checks have lately exceeded 200 ms** | 0 |

Eight further seeds had no turn either. A job holds at most 128 KiB, so by estimate even forged signatures take under 100 ms, and liars cannot lengthen the wait on healthy machines. That was not timed.
Slow execution alone still does not lengthen the wait.

## The other changes

These were read, and not tested anew unless a figure is given.

| Change | Verdict |
|---|---|
| One answer to a request for pieces | Sound. An answer that the author's ration cuts short is not repeated, and the fetcher makes up for it. |
| Asking sooner for pieces, and blame that outlasts a leader | No fault found |
| Nothing is owed in a crash epoch | Sound, since `raft` has no backstop |
| A new Raft leader says so at once | Safe. Its request for votes leaves only once its own vote is durable, so any grant proves that. Alone, it has nobody to tell. |
| No withholder is named for 2 s after carrying ends | A lying leader can leave its successor those 2 s. Liars cannot turn an honest leader's carrying on and off on `wan5.toml`, since 16 lone sites are too few. With many more sites they could, at the cost of a fetch for each proposal. |
| Vouched batches are not checked | Sound. Only the batches of a proposal under a Byzantine certificate are vouched for, an id binds its bytes, and the mark goes with the last pin. |
| Near peers are asked for a round trip at a time | Near liars add at most a round trip and one near timeout between two requests to any peer |
| The client's backlog | No fault found. A place is taken and given up as before. |
| `a_restart_gives_no_second_vote_in_a_term` | As strict. Any other note would give other counts of answers than none and one. |
| The check in `old_names.rs` | Stricter. It now asks for the note that only a finished copy has. |

## A silent panel

No simulated scenario showed a gain that a test could rest on, so the rule has none. On `wan5.toml` at 49 validators, some of the leader's region froze, and each other
validator was then given one payment. The figures are the time until all had settled, with the rule and without it.

| Frozen | Payments of 1 transfer | Of 300 |
|---|---|---|
| 3 | 390 and 400 ms | 400 and 410 ms |
| 5 | 390 and 410 ms | 410 and 420 ms |
| 7 | 420 and 420 ms | 430 and 480 ms |
| All 9 | **840 and 560 ms** | **670 and 600 ms** |

The last row was the same on three seeds, and the others are one seed each. There the rule costs time, probably because a stalled panel keeps its leader, which
is now alone in its region. Without the rule that leader is replaced at once.
