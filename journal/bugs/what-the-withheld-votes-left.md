# What the withheld votes left

> Superseded by [The upgrade to version 3, and the import of old names](../decisions/upgrade-to-version-3.md).

**Found by** a model that tested [the cure for forgotten names](a-forgotten-name-through-a-liar.md) on honest networks. Its other finds were [a slow restart](whole-copies-at-a-restart.md) and [a list in other parts](a-list-that-0-3-began-in-other-parts.md).

**How it showed.** One rerun at a validator that lacked the name held up all its payments for 69 s. So did any name at a validator that alone had set `accept_lost_names`, as the refusal's text advised.

**Cause.** Its peers doubted the batch and told nobody. The origin offered it until it expired, and its later batches waited for it.

**Still open. A fix was tried and undone.** A doubter told the origin which submissions it doubted. Once the remaining voters were too few for a quorum, the origin withdrew those and answered `unknown`.
The rest of the batch took its place in the order, and peers dropped the old one. That cut the wait to a second, but a testing model broke it in three ways: it [deposed honest leaders](withdrawals-deposed-honest-leaders.md) on any network,
[refused good payments](one-liar-counted-twice.md) and [reordered streams](a-withdrawal-reordered-a-stream.md). The wait needs an upgrade from an old release and gives no wrong answer, so it is the lesser harm.
The refusal still says to set `accept_lost_names` everywhere.

| Option | Why not |
|---|---|
| Count a doubted batch as met | Later batches would pass the other payments in it, and any leader that had just restarted would reorder streams. Those payments would still wait 69 s. |
| Have the door ask a quorum first | Every named payment on an old network would pay a round trip, and a validator that lacks a name does not know that it must ask. |
| Withdraw on any doubt once the batch is late | A lying leader could then censor named payments for good. |

**Wrong guess.** Later batches seemed only to wait. Under `hotstuff` the new test saw one pass the doubted batch: peers reported it once the one before was proposed, and a leader reports whatever it holds. Neither now holds behind a doubted batch.

**Test.** `known_bug_a_rerun_that_only_its_origin_passes_holds_up_that_origins_later_payments`, in the simulator's `forgotten_names.rs`, is expected to fail.
