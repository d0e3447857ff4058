# What the withheld votes left

**Found by** a model that tested [the cure for forgotten names](a-forgotten-name-through-a-liar.md) on honest networks. Its other finds were [a slow restart](whole-copies-at-a-restart.md) and [a list in other parts](a-list-that-0-3-began-in-other-parts.md).

**How it showed.** One rerun at a validator that lacked the name held up all its payments for 69 s. So did any name at a validator that alone had set `accept_lost_names`, as the refusal's text advised.

**Cause.** Its peers doubted the batch and told nobody. The origin offered it until it expired, and its later batches waited for it.

**Fix.** A doubter tells the origin which submissions it doubts. Once the remaining voters are too few for a quorum, the origin withdraws those, and answers `unknown`. The rest of the batch takes its place in the order, and peers drop the old one
unless a leader may owe it. Liars alone are too few for this, and only named submissions count. The refusal now says to set `accept_lost_names` everywhere.

| Option | Why not |
|---|---|
| Count a doubted batch as met | Later batches would pass the other payments in it, and any leader that had just restarted would reorder streams. Those payments would still wait 69 s. |
| Have the door ask a quorum first | Every named payment on an old network would pay a round trip, and a validator that lacks a name does not know that it must ask. |
| Withdraw on any doubt once the batch is late | A lying leader could then censor named payments for good. |

**Wrong guess.** Later batches seemed only to wait. Under `hotstuff` the new test saw one pass the doubted batch: peers reported it once the one before was proposed, and a leader reports whatever it holds. Neither now holds behind a doubted batch.

**Tests.** In the simulator's `forgotten_names.rs`: `a_rerun_that_only_its_origin_passes_does_not_hold_up_that_origins_later_payments`, which was the expected failure, `the_payments_around_a_withdrawn_rerun_keep_their_order` and
`a_liars_doubt_withdraws_nothing`. The gateway's part is in `a_withdrawn_submission_is_unknown_and_the_rest_of_its_batch_gets_receipts`.

**Cost.** Wire version 6 has two more messages. The origin's payments still wait about a second behind such a submission, and a leader that has proposed it still loses its view. A stream goes on past a withdrawn submission,
as it does past one that the door answers with `unknown`.
