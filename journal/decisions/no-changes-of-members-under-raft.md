# Version 5 changes no members under `raft`

## The problem

A simulated pilot of five cut two members off, retired both, admitted another and switched to `pbft`. One member then turned liar and went back to an old disk. With the two leavers it was a
majority of the founders, and two blocks became final at one height. The exit quorum bounds liars among the present members, but the leavers had heard of nothing, and were honest.

## The options

| Option | Verdict |
|---|---|
| The exit waits until every leaver has confirmed its retirement | A dead member is the usual reason to retire one, so the pilot could never end. |
| A retirement under `raft` takes the exit quorum | It is safe for one change. But it adds a further quorum to every checker of handoffs, and a second change needs the argument again. |
| Refuse admissions and retirements under `raft` | Chosen. A pilot can switch first, or hand a dead member's seat over by replacing its operator key. |

The ledger answers `unsuitable_protocol`, and the commands refuse before they send. Naming a successor for a member that has already left changes no seat, and is still allowed.
`pilot.rs` stays, since a network of version 4 may have changed its members, and a loss can retire leavers under `raft`. The simulator's runs that change members under `raft` stay in version 4, and so still test it.

## What no design can promise

This section claimed too much. [The switch can wait for member 3](what-the-end-of-a-pilot-waits-for.md), and now does if the key was replaced before its order.

Among five, members 3 and 4 are cut off. Member 4 gets a new key and a new machine, and four members leave the pilot. The old machine runs on. It and member 3 have heard nothing,
so to them this history equals one in which members 1 and 2 have crashed and member 0 is honest. `raft` promises progress in that one, so they must also go on with a lying member 0 in this one.
Only stopping the old machine prevents it. A simulated test shows the fork, and is expected to fail. The avoidable part was that the same happened with no machine replaced, by motions alone.

## A check by a model that did not write this

The proof holds, and its case is that of an old machine that runs on. On real processes, a pilot of five refused an admission and a retirement, handed a dead member's seat over, and then left `raft`.

Two ways remain in which the members of version 5 change under `raft`. A loss that goes back to `raft` retires its leavers again there, which we ran. By reading, a motion also takes effect there if it was waiting
when a recovery's own block carried out a switch to `raft`. In both cases the leaver's machine must stay off, as the promises say. The simulator's random plans no longer mix changes of members with `raft` in version 5.
