# A check of the clocks' rules and of catching up

A model that had written none of it tried to break [the waits for half of the clocks](../decisions/holds-wait-for-half-of-the-clocks.md) and [the fix for laggards](../bugs/a-laggard-under-load-never-caught-up.md).

## Found and fixed

**Under `raft`, a leader that had missed a leap ended a hold early.** Three of seven clocks were 25 s fast, and had dated a block while a hold was open. A validator that had been down came back and led, and the hold ended early.
It had caught up by one commit, of which its clock saw only the last block. So it counted the deadline from the leap. A new disk and a restart just after catching up had the same effect, since only a vote saves the earlier time.
Byzantine protocols are safe from this, since every later quorum holds an honest validator that voted for the leap. Under `raft`, only the leader judges the time.

The clock now sees the deadlines of every block in a commit. And in a crash epoch, a validator that starts without having sealed its newest block counts only from the time that half of the clocks have reached.
That can make it wait where the newest block refutes some slow clocks, which takes a near deadline and fewer than half of the clocks right. We weighed a checkpoint at each commit, but a downloaded snapshot would still have lacked one.

**A hold was accepted eight minutes late although every clock was right.** All had started slow after an outage, and had then been set. Block time waits for a payer in that state, and the later bound was remembered from the slow clocks.
So a payee that dated its accept by the old time got a block of that time. An old bound now gives way when half of the clocks refute it. The price is that accepts wait while most clocks are fast, as the manual already said.

**A laggard whose line narrowed hardly gained any more.** Its line fell from 1 Gbit/s to 4 Mbit/s while it caught up, and five minutes later it still lacked blocks that take 25 s. The old, fixed window had the same fault.
The estimate of the line's speed fell only while the line's window was full, and a window for 17 MB a second never was. So every request timed out, and the answers to its copies filled the line.
A repeated request now lets the estimate fall too, though not below the one that a validator starts with, since a liar can cause it. The laggard is back after about 90 s, which is still a known issue.
We did not drop the estimate at once to the last sample, because peers that withhold answers could then lengthen the wait for themselves.

**`/readyz` said `stalled` while payments settled.** It now says so only if no payer can get a block. If only some wait, or only holds, that is a warning.

**Promise S3 said too much.** An accept that was proposed in time can become final after a stall, so the promise now speaks of when it is first sent.

## Found and not fixed

**A stall at the end of a pilot.** A short search of seeded runs failed at `scripts/simulate.sh --seed 515 --validators 4`, as did a build from before these fixes. Validators 0, 1 and a liar seal the last block under `raft`, while 3 loses power.
Only the liar forms the certificate. It then offers 0 and 1 a rival log in a far term, which they acknowledge. From then on the three honest validators agree on a rival last block, but only 3 will seal it.
Nothing forks. The module `raft` and the rules for seals are those of release 0.8.0, whose simulator we did not run. A cure must keep a sealer of the last block from leaving its log, or bring the others back to it, and we had no time to prove one. It was [mended later](../bugs/a-liar-withheld-a-pilots-last-certificate.md).

## Tried without a find

| Trial | Result |
|---|---|
| Joins beside three fast or three slow clocks, with five of seven running | They were `busy` under every protocol, while payments settled. |
| An accept while every sync takes 5 s, so that its proposal is over 10 s old before its certificate | No leader was deposed. |
| One, three or four of five real validators on release 0.8.0, with two slow clocks and a hold that waits | No transfer failed, and the slowest took 0.24 s. A leader of 0.8.0 placed the hold, and one of 0.9.0 did not. |
| All go back to the real 0.8.0 after a leap with a hold open | They read their checkpoints, voted and paid. |
| The least `buffer_cap_mib` of both releases | It is the same among 4, 7, 16 and 49 validators. It rises by 1 among 100 and by 2 among 199, and the changelog has the step. |
| `a_far_laggard_gains_on_a_heavy_load` with the old, fixed window | It fails, with 227 blocks of 480. |
| A laggard behind a line of 4 or 20 Mbit/s, 4 or 300 ms from three peers | It took the same time with either window, which was 1.1 to 1.3 times what the line needs. |

## Only read

A peer that answers requests for waypoints just in time still lets a laggard among 49 or fewer commit some hundred proposals for each wait. That is several times what a leader makes meanwhile.
A liar that shows a right clock to each leader in turn costs one change of view for each, since votes remember what was shown.

## The changed tests

The three scenarios that now start further validators to place a hold assert all that they did, and two also assert the wait. Three scenarios that ran only under `panel` now run under every protocol.
The script for a failed login is not as strict as the one that it replaced, and cannot be. A device that counts nothing gives the same answer for a passing fault and for a changed PIN, so a program that logs in again after the first also does after the second.
A general error at a login therefore stops a program's signing until it restarts, which the manual says. So does `CKR_DEVICE_ERROR`.
