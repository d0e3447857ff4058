# Raft acknowledges to everyone, and elects in order of merit

**Acknowledgements.** Seals must follow the commit, so each validator has to learn of it. By the network's delays alone:

| p99 | New York leader | San Francisco leader |
|---|---|---|
| Acknowledgements to the leader, which announces the commit | 158 ms | 216 ms |
| Acknowledgements to everyone | 154 ms | 155 ms |

The second was built. It hardly depends on the leader's place, and the core already tallies, repeats and holds back
votes, so the module tracks no follower. It costs a second all-to-all round for each proposal, so Raft sends as
many messages as PBFT. On small machines the first may be the better choice. In virtual time, p99 is 166 ms.

**Elections.** Random timeouts must be spread widely among 49 validators, which wastes time and elects anyone. Here the
first central validator stands at once and the others in turns, with randomness only further down the list. That
candidate may lack the last entries, and with 24 down it needs every remaining vote, so a refusal names the better log
and the candidate fetches it. Random timeouts were not built for comparison.

Measured in virtual time (`examples/wan.rs` in `crates/testing/sim`; 49 validators, `wan5.toml`, one run each):

| Fault | Longest gap between commits | Slowest payment |
|---|---|---|
| Leader killed | 139 ms | 224 ms |
| Leader frozen | 544 ms | 634 ms |
| 24 killed, the leader among them | 212 ms | 373 ms |
| 24 frozen, the leader among them | 654 ms | 820 ms |

A New York validator won each time. The difference between killed and frozen is the core's wait for a silent peer.

**Wrong guess.** A validator first worked out its place in line once, when it began to doubt the leader. Those that froze
along with the leader can still look alive at that moment, and then everyone waits out their turns. The last row above
was a lucky run: on a later build, five seeds gave gaps of 1,078 to 1,185 ms. A validator now stands as soon as nobody
is ahead of it, and the same seeds give 626 to 656 ms.
