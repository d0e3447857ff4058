# The check of the promises on the first version

Run with `switchyard-drill`, whose checker shares no checks with the validators. No run showed two blocks at a height, a
wrong outcome, a stale read or a lost transfer.

| Drills | Commit | Result |
|---|---|---|
| 49 validators on one machine: crashes, disks, switches, leader, mixed liars under both protocols, `hotstuff-silence`, the ten-minute flood | b9f64ab | Kept |
| `full/switches-16-down` | b9f64ab | **Failed** on time beside a build: 30 s to vote again, against 10. It had failed twice before, at 10.2 and 11.8 s |
| The same seed once more on an idle machine; `switches-with-kills`, `raft-silence`, `mix` | d50f3ad | Kept; the first at 9.2 s, which is no real margin |
| 16 liars of one kind, beside builds: `censor` and `cheat-clients` under `pbft` | d50f3ad | Kept |
| The same: `equivocate` and `forge` under `pbft`; `equivocate`, `mute` and `withhold-from-followers` under `hotstuff` | d50f3ad | **Failed** on time, and not run again. The last had also missed on a quieter machine, at 1,634 ms |
| 49 separate machines under load: power cut on all, two partitions, 2% loss, clocks 90 s off | d50f3ad | Kept, with 2,699,523 receipts |
| A replaced machine there | d50f3ad | Peers exposed its new disk and it rejoined, but only after the load had ended |
| 37 `small/` drills, each on its own machine | d50f3ad | 33 kept; four below |

- `liars-forge` and `liars-deaf` failed because an outgoing connection had taken a restarting validator's port. Test
  networks now pick lower ports. `liars-mute` did not start, for want of a binary. All three then passed, the first two with the same seeds.
- **`small/pruning` (seed 4113722787) fails.** Its random mix ordered a switch to `raft`, restarted all four validators and
  wiped one. In a crash epoch each of the other three then needs reports from three sound peers and has two, so the
  network waited for `--vouch`. The manual states that limit. The drill's mix should not exceed it, or a validator that
  passed recovery once should be able to vouch for itself. Neither was changed, and the drill was not run again.

**The simulator**, on seeds 6,000 to 107,999, found six stalls and nothing wrong. Five were a validator that never caught up,
from three causes that 0848c14 mends. In the sixth, seed 55789, an idle HotStuff network keeps timing out rounds and
certifying empty proposals. That one is open.

On 0848c14 the same seeds were run again, and 101,999 pass. So do the 36 `small/` drills other than `pruning`, with new
seeds. The drills at 49 validators were not repeated after those three fixes.

**A test that got weaker:** 2477a68 narrowed the drill's `flip` to the newest segment of the log, since a validator does not
mend an old one.

**Not run at 49 on processes:** most kinds of liar alone, and overload at ten times capacity (six times passed; ten filled
the disk). Both ran on 4 to 10 validators.
