# The night under failures, and with large packets

## The questions

One machine carries a tenth of the night among 49 validators, and 15 separate machines [behave differently](the-night-on-separate-machines.md), since their sites have no spare relay.
So these take 49 machines and five clients.

1. How much of the night's wait is due to the test machines' tunnels? Large packets take most of their cost away, so what remains is ours.
2. What happens at that load when the leader dies, freezes or loses its region, or when sixteen validators restart?
3. Which limit do the step, the flood of reads and 250,000 plain transfers a second meet first?

A fourth question takes one more machine of 32 cores that does nothing else: do the drills among 49 validators pass where nothing competes with them?

A fifth takes only ten validators, since each has the same state and bytes however many there are. Over many minutes at full load, does memory stay flat, do snapshots stall blocks, and how soon
does a wiped or restarted validator vote again?
