# How many peers a restarted validator must hear

**Problem.** `small/pruning` restarted all of four validators under Raft and wiped one. Each of the other three waited for
three sound peers, had two, and needed `--vouch`.

**What the reports are for.** A disk that reaches its own mark may still have gone back with it. Then some peer that shared
the forgotten quorum must be among those that report. A quorum of q among n holds q - 1 others, so n - q + 1 reports meet
it. The code asked for q. With an odd n the two are equal, 25 of 49. With an even n, q is one more than needed, and that
was the whole failure: two of the three others are enough.

**Rejected: go on once every other validator has answered, wiped or not.** It would end the wait for an odd n too, and it is
unsafe. Of three validators, A and B commit a block that C never sees. B is wiped, and A goes back with its mark. Everyone
answers A, and nobody exposes it. A and C would then commit another block at that height. A cannot tell this from a plain
restart, so only its operator can. `a_rolled_back_validator_waits_while_all_its_witnesses_are_wiped` holds that case.
The test of `--vouch` moved from four validators to five.

**Peers that restart forget the marks that they have seen.** Saving them would add 80 bytes for each peer to a checkpoint,
which is written for every vote, or need a new record. Certificates are on disk already and name their signers, so a validator
that is catching up now looks for its own seal beyond what its log remembers. That finds a rollback only if one of the
certificates that it fetches holds such a seal, and the manual keeps the limit.

**Left: two prepared forks** can still fill a follower's room ([design-review.md](../checks/design-review.md)). Freeing it means dropping
a proposal that the module may be locked on, which the module interface cannot express.

## Version 0.4 takes part of the rejected option

Under the rule above, three validators with one wiped disk and one restart waited for `--vouch` for ever, although only one fault had
happened. That case cannot be told from the unsafe one. A validator now goes on if every peer has answered and no more disks are lost than
the protocol can spare. A perfect rollback on top of those losses is then one fault too many, and can fork a Raft chain, where 0.3.0 waited.
[promises.md](../../docs/reference/promises.md) counts such a validator among the faulty.

`a_rolled_back_validator_waits_while_all_its_witnesses_are_wiped` changed with the rule, and is less strict. It now holds only the cases in which
a peer stays silent or too many disks are lost.
