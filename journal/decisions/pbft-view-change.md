# PBFT leaves a view on signed complaints, and skips to a good leader

**Problem.** A frozen leader must be replaced in about half a second, by one in the middle of the network: the network
alone puts p99 at 179 ms under a New York leader and 238 ms under one in San Francisco. Validators differ on who is dead
and who is central. And in the paper, a validator that asks for a view change stops voting, so one false alarm costs a
vote that the network needs when 16 are silent.

**Options.** These were weighed on paper; only the third was built.

1. As in the paper. One message delay fewer, but a lone validator ahead stays there until the next view change.
2. Unsigned wishes, echoed at 17 and binding at 33. Wishes must lapse, or passing doubts add up to a view change. Once they
   lapse, a validator that saw 33 can be left alone ahead, with nothing to show the others.
3. Signed complaints, binding at 17. Whoever leaves keeps the 17 and repeats them, and they oblige everyone else.

A complaint names a view and counts for all views up to it. Taking the 17th furthest makes different opinions converge
with no further exchange, and liars cannot push it past what some honest validator asked for.

**Measured** in virtual time (`examples/wan.rs` in `crates/testing/sim`; 49 validators, `wan5.toml`, one run each):

| Fault | Longest gap between commits | Slowest payment |
|---|---|---|
| None | 27 ms | 193 ms |
| Leader killed | 139 ms | 326 ms |
| Leader frozen | 449 ms | 571 ms |
| The first 16 killed, the leader among them | 202 ms | 277 ms |
| The first 16 send everything but proposals | 1,836 ms | 1,957 ms |

**Cost.** A complaint waits for a disk write. Sixteen liars and one honest complaint can force a view change. Central
liars that chat are found out one at a time, which is the last row: four of the 16 are in New York.
The table has leaders in the order of their numbers. With the order shuffled for each epoch, that gap was 749 ms.

**Wrong guess.** The choice of leader first widened only after several *short* views. On a network slow enough for every
timeout to exceed that length, it would never have widened. A view that certified nothing now counts too.
