# The sixteenth check

This check covers commit a42f231a, built without link-time optimisation. The model that made it wrote none of that code. All runs shared five processors, on a
machine whose load average was between about 25 and 100, so no time here is a measure of speed.

**No run showed a wrong answer or a lost payment. Many crowded runs broke the limits on time, and nothing was mended.**

## What is promised, and what was checked

The numbers are those of [Promises](../../docs/reference/promises.md).

| Promises | Checked by |
|---|---|
| 1 and 2: certificates, and one chain across switches | The drills. The banks below add an audit. |
| 3, P7, R1 and R3: true and fresh reads | The banks, and for 3 and P7 the drills |
| 4, 5, O1 and O3: progress, memory, switches, old and empty disks | The drills, and but for memory the banks |
| P1, P3, P4, P6, O4, O5, O17 and S9: ids, order, refusals, recoveries and full disks | The drills |
| P2, P8, S2 to S8 and S10: names, feeds, holds, deals, linked lines, issuing, supplies and fences | Both |
| P9, and O14 as far as payments go on through changes of members | The banks |
| The rest, which include the adapter, observers, upgrades, access, shares, floods and clocks | Not checked here. Nor were power cuts or 49 validators. |

## The drills, three at a time

Of 32 small drills, 25 kept every promise: `crashes`, `pauses`, `disks`, `partitions` and `mix` under all four protocols, `switches`, `turncoats`, `banking-liars`,
and `banking-recoveries` under `panel` and `pbft`. The other seven broke `progress` and no other line. The script's default is eight processors for each drill, and these had under two.

| Drill | Seed | What broke | The same seed, not beside other drills |
|---|---|---|---|
| `raft-banking` | 1732568832 | 75 checks, with waits just over 10 s | Kept, with a longest wait of 0.9 s |
| `pbft-banking` | 2517368537 | 51,074 checks, with late receipts | Kept, with a longest wait of 1.2 s |
| `panel-banking` | 2460559008 | 22,654 checks, with late receipts | Not run |
| `hotstuff-banking` | 4034166183 | 12 checks, with late receipts | Not run |
| `raft-banking-recoveries` | 1092012919 | 4 calls got `busy` from their own client | Failed: 20 checks, with the same `busy` |
| `hotstuff-banking-recoveries` | 2659339583 | 13 checks, with the same `busy` | Not run |
| `banking-switches` | 4247796672 | 1 call, with the same `busy` | Not run |

The second runs only test the guess that the first were starved. They do not replace them. The `busy` comes from the client's pace of reads, and there the guess was wrong.
In the second run no transfer waited over 0.5 s, and calls still got `busy` 1.4 s after a recovery. The reads that an outage has held back may look like a flood, but that was not tested.

## Banks through changes of members

The drill knows only the founders, so a new harness was written. It is not in the repository. Through the Python client, it begins 70 errands a second on 30 accounts in two currencies, for 60 s.
Two clients send each named payment at once, and rivals answer holds and deals. Five or six validators are killed, paused, cut off by a packet filter, wiped and
restored, also during admissions, retirements and switches. The judge rebuilds all debits and credits from what the banks were told, and compares them with the statements, feeds and supplies.
It compares every read with the statements. It caught all 15 lies that were planted in a record.

| First protocol | Checks | Faults | Result | A second run, among the six below |
|---|---|---|---|---|
| `panel` | 21,073 | 15 | Kept | Kept |
| `pbft` | 19,020 | 14 | Kept | Kept |
| `hotstuff` | 20,677 | 15 | Kept | Kept |
| `raft` | 20,267 | 12 | Kept | Kept |

Each first run had two admissions, two retirements and two switches. Two earlier attempts with the same seed ended early, and were not judged. Under `raft`, the harness waited for the vote of a validator that it had killed itself.
It now waits for that one once it has restarted it. The attempt under `pbft` found the following.

### A thawed validator is slow to catch up

One of five validators was frozen for 4 s across a retirement, and the leader was killed half a second after the thaw. The thawed one reached the new epoch only 2.5 s after its thaw.
The chain waited for it, and `member now --admit` exited with `behind`. That answer was true and safe.

In five further trials, a validator that had been frozen for at least 3 s took 0.4, 0.6 and 1.3 s to catch up, and 2.0 and 2.8 s across a switch. The trials shared their processors with drills.

The likely cause was found by reading, and is not proved. Heartbeats that have waited through the freeze count as round trips of up to 2 s. A laggard asks for blocks only once a peer has been ahead
for one and a half round trips, unless a certificate shows it a gap. The cure to try is to drop the samples that span the validator's own freeze. This may also explain the unexplained `behind` of [the fifteenth check](the-fifteenth-check.md).

## Six runs at a time

A trial of a script that repeats the check put about 42 validators on the five processors, which was a mistake. Of its 14 drills, none passed: seven broke `progress`, five were stopped at the script's time limit, and two never began.
Six of the seven could not finish their steps. Two of those also broke `recovery`.

In the four `banking` drills, no receipt came for 45 to 70 s. So validators with a tenth of a processor each can stall, where one would hope that they only slow down. The cause was not looked into.

`hotstuff-banking` waited 70 s in vain for a bare quorum to commit, and so ended with two validators still cut off. They said `behind` when the checker asked for their history and
their balances, which broke `durable` and `same-state` twice each. They served nothing false. Alone on those processors, the same seed kept every promise.

## The excuse for members that leave

The drill's checker has none. It allows an exit only on a full disk, and no drill changes the members. The excuse was in the fifteenth check's adapted harness, which was not kept, so only its description could be reviewed.
That is sound, but does not demand that a leaver exits at all. The new judge demands status 0 of every leaver, and that every member still runs. It does not check when the leaver exits.
