# Making random runs find rare forks

## The problem

The first suite had partitions, loss, crashes, twins and mutated messages, and 5,000 seeds passed. That said little until
bugs were planted. Of eight, six were caught within 72 seeds. Two passed 3,000 seeds: HotStuff timeouts that claim no
lock, and a Raft commit from an older term.

Both need validators to hold different locks or logs for several rounds. Random loss does not do that here, because the
core repeats votes and any certificate drags everyone along. Partitions that last a second mostly just stop the network.

## What was tried

| Change | Raft's older term | HotStuff's lock |
|---|---|---|
| Random faults only | missed in 3,000 seeds | missed in 3,000 seeds |
| Muted steps, and a liar that drops the locks in timeouts | caught at seed 326 | missed in 2,323 seeds |
| The liar ignores every vote and quorum but certificates | | caught at seed 193 |

A *muted step* is one round's proposal, votes or seals that a drawn set of validators never hears, however often it is
repeated. Round changes still pass, so rounds go by while the locks drift apart.

The wrong guess was that muting would do for HotStuff too. Every timeout carries its sender's lock, so an honest leader
learns the highest one whatever the timeouts claim. Only a lying leader can use the missing claim, and only one that stays
ignorant for long.

## Counting liars that are not there

A fork is seen in commits only if both sides gather a quorum and hear of it. The checker instead treats a seal as final once
the most liars allowed could top it up: two honest seals of four validators. That is sound, since a validator that behaved
well could still sign later. It also covers the seals of a crash epoch, which members that turn liar after a switch could
top up.

## Demanding rest

Progress alone hid waste. Demanding that an idle network stop voting failed 15 of the first 101 seeds, and led to three
bugs: seals repeated for ever when their certificate had overtaken them, votes for lost forks repeated likewise, and
committed batches handed back by a losing fork and ordered again. A fourth came from reading those traces: one liar could
depose any leader by sending a committed batch to everyone else. The first fix for that, never to claim such a batch, let a
leader leave retries out, and the demand that every batch be answered caught it at seed 69.

Clock faults and long delays found three more. A restarted Raft leader with a clock an hour fast moved block time for ever
(3 of the first 490 seeds). A silent peer's last, delayed heartbeat stayed in the median. Heartbeats that were seconds old
slowed block time, so that new payments were not included (4 of 12,000 seeds). The first scenario written for that last one
passed without the fix, by luck of timing, so it now looks at the network's time directly.

Stopping the load before the demands matters too. On an idle chain a silent PBFT leader neglects no batch, and could hold
up a switch or a rejoin until the next payment (1 of 12,000 seeds).

## The cost

Signatures are real, and took over a third of the time in a profile. Faking them would need a switch in production code, so
they stay. Muted steps, rushes, gluts and the rest period took a run from about 70 ms to about 150 ms of one thread, on a
shared 32-core machine.

The planted bugs are patches, so they go stale when the patched lines change. The script then fails and names the file.
