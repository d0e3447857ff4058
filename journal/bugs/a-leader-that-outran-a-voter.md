# A lying leader kept one validator's clients out

**Found by** a model that ran a patched liar among real validators.

**How it showed.** The leader sent nothing to a distant validator, and proposed faster than that one could fetch. The laggard refused every payment as `behind`, and nobody suspected the leader.

**Cause.** Only work that waits counts against a leader, and a validator that is behind takes none.

**Fix.** All validators watch each voter's lag in its heartbeats. If it is over 200 blocks for 10 s and gains no ground, they suspect the leader. A voter that is stuck or calls itself slow does not count, and one laggard replaces no more leaders than can lie.

**Not chosen.** This liar named one batch 400 times, but refusing that, or fetching more at once, only changes what the next one must send. Holding leaders to a laggard's pace would let any liar throttle the network.

**A wrong guess.** At first the laggard did not complain itself. Among four, the other two are too few.

**Test.** `a_leader_that_keeps_an_honest_validator_behind_is_replaced` failed without the fix.

**Cost.** A liar that feigns a lag can have the leader changed every 10 s. A voter on a line that cannot carry the load causes up to 16 needless changes among 49. Each lying leader still gets its 10 s, and the laggard must then catch up.
