# The runs of release 0.7.0

## The questions

Every earlier figure of the night is [one run of a development build](the-night-under-failures.md). One machine carries only a tenth of that load among 49 validators, so these questions take 49 machines and five clients.

1. What is the night's p99 with an MTU of 1,500, as the worst of three runs of a release build? Is the reference load any worse than under 0.6.0?
2. Did the mends end the collapses under a flood of reads and a restart of sixteen?
3. What do a frozen leader, liars, an overload and a change of members cost at that load?

A fourth question takes one machine of 32 cores that does nothing else: do the drills among 49 validators pass there?
