# Leasing room

## The problem

A leader owes only what a quorum holds. So the bound of 57 s on a censor's delay needs room at every peer for all that an origin has admitted.
A busy origin's extra room followed the last 8 MiB that were committed. A lying leader could therefore take it away by committing other batches,
and [then owed the queue one share at a time](../checks/testing-overload-and-dealing.md#censors).

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Admit only what fits the share | That caps a far origin at about 25,000 tagged transfers a second. The night needs 40,000. |
| Hand back what no longer fits | The leader would choose the moment, which could be late in the payment's minute. |
| Let credit fall only as the origin's own batches commit | A batch's source is the leader's word, so a liar can commit its own junk in the victim's name. |
| Let all credit last, and prefer the oldest claim when room is short | An origin could not know whether its own claim holds. |
| Lease room, never twice, until 65 s of block time after it was last earned | The origin admits only what it has leased. A leader can stop further admissions, which the door then refuses at once. |

A lease outlives a failed origin, so the room grew from 8 to 16 MiB, of which one origin gets 4 at most. Two origins can then take over from two at once.
An origin with less than a sixteenth of the load gets no lease, or the chance peaks of 49 even origins would use all of them.

A manifest's batches used to be sent whole to everybody. Four MiB would overflow a link's queue, so they now go as ids, and each peer fetches what it lacks.

## What it costs

- Among 49, each peer's share of the pool and of the links is about 70 KB smaller, and the least buffer cap is 8 MiB higher.
- If more than four origins are very busy within 65 s, the next is held to its share until a lease ends. A lying leader can bring that about. It cannot take the leases of an origin that was busy already.
- Before version 4, leases are not stored. A validator that restarts works them out from the commits that follow, so until then it may have less room for an origin than that origin assumes.
  From version 4 on, [its checkpoint lists them](../bugs/leases-were-lost-at-a-restart.md).

## In the simulator

Two origins among 49 stepped from 100,000 to 250,000 plain transfers a second (`load --cores 8 --mbit 5000 --busy 3,4 --byte-ns 6 --packet-us 4`, one seed). They refused 802 in the
step's first second, and committed 250,205 in its third, with a p99 of 215 ms. The tests of the pool show the mend. No run of 49 has timed a censor of so long a queue.
