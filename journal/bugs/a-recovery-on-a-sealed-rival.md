# Blocks below a recovery were taken to be kept

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** A loss went back to a disk that had sealed a block whose rival the others had certified. `given_up` named a `kept_height` that kept the rival's credit, and `verify` accepted the rival's receipt under the recovery's checkpoint. By reading, mending accepted such blocks too.

**Cause.** All three took any block below the recovery's height for its ancestor.

**Fix.** A follower goes back to a block that has a certificate of the protocol's, or that it has read itself. If its own recovery was superseded and had another base, it goes back to the last shared recovery.
Checks of headers and seals refuse a block just below a handoff unless it is that handoff's parent, in Python too. A checkpoint also holds the headers that only a loss has made final, which rules out the rivals of those.

**Test.** `a_follower_goes_back_below_the_sealed_blocks_on_which_a_recovery_builds` and `a_recovery_rules_out_the_certified_rival_of_its_base`. A run without the fix failed. The Python verifier's part has no test of its own.

**Cost.** A follower that confirms a block while a recovery lies ahead of it reads one more header.

**What is left.** If two or more blocks were only sealed, handoffs alone do not expose the lower rivals, unless those are dated later. That concerns mending, checkpoints of release 0.7.0, and new ones that are made after those blocks were pruned. Demanding ancestry would refuse every true stored receipt.
A stored bookmark lacks the base of its recoveries, so it is still misled if a second loss returns to the certified rival. A longer bookmark would be misread by release 0.7.0.
