# A forgotten name paid again through a liar

> Superseded by [The upgrade to version 3, and the import of old names](../decisions/upgrade-to-version-3.md).

**Found by** a model that tested [the copies of old names](../decisions/old-names-from-peers.md).

**How it showed.** Release 0.3.0 paid a name and forgot it a week later. After the upgrade, a program that asks nobody else sent the rerun to a lying validator, and the payee gained 2,000 for 1,000.

**Cause.** The ledger lacks such a name, and only the validator that was given the submission looked it up.

**Fix.** Verifiers look names up too. One *doubts* a batch unless it knows that the batch has no forgotten name. A doubted batch is neither proposed nor reported, and a proposal that holds one gets no fresh
Byzantine vote. Every quorum has an honest signer, even a panel's, and that signer knows. Nothing stored, signed or sent changes, so old chains replay and audit as before.

| Option | Verdict |
|---|---|
| Take the keys into the book on f + 1 words | It needs a new kind of submission, which no earlier client could read in a block, a new format, and `accept_lost_names` as a vote on the chain. |
| Fail the batch, like a bad signature | An honest leader that knows less than its voters would be barred, and a proposal that was prepared before the upgrade could never be certified. |
| Doubt only names that are surely used | A validator that has not got its copy yet would vote, and a panel needs only one honest signer. |
| **Withhold the fresh vote, as from a proposal with a wrong time** | It convicts nobody and yields to a quorum, and the protocols already allow for it. |

**Wrong guesses.** The first draft trusted a restart: the log holds proposals that got no vote, and a start took their batches for checked. It also let a liar forge a list of names for a validator whose peers' whole copies
differ in their pages, which would then have doubted those names for good. A name that f + 1 whole copies lack now counts as unused.

**The same mistake elsewhere.** Both clients asked only about a submission's first payer, and about nothing for a later part. A gateway passed a later part without a look at its further payers. All three now look.

**Tests.** `a_name_that_had_lapsed_before_the_upgrade_does_not_pay_again_through_a_liar`, the simulator's `forgotten_names.rs`, the verifier's tests in `old_names.rs`, and
`no_liar_is_given_a_list_whose_further_payer_has_used_the_name_in_version_1` in both clients. The first replaces an expected failure that asked the ledger alone, which still cannot know.

**Cost.** On every network, a start has its logged batches with names checked once more. Only one that ran version 1 for over a week pays the rest.

- Every validator decodes each batch once more and looks up each name, before its vote.
- A named payment needs f + 1 validators that have the names. Where too few have, it [waits out its minute](what-the-withheld-votes-left.md) with the rest of its origin's queue, and a leader that proposes it loses its view.
- A validator with that setting doubts nothing, since copies then differ for good. So the clients keep their own check, which still refuses every name that a copy holds.

**The stall that this made.** One doubter was enough, if all the liars withheld their votes and kept offering named payments. Every other honest leader proposed those and failed, until the doubter led.
In the simulator, payments without names waited up to 6 s among four validators and 12 s among seven.

A doubt now has a ground. One that rests on a record never yields, since those who clear the batch may just lack that record. One that rests on ignorance yields to f + 1 validators that have cleared the batch, since one of them is honest.
Not every protocol shows a validator the others' votes in time, so at each tick it asks everybody about such proposals. As a leader, it takes f + 1 reports of the batch for the same.
The tests are `liars_cannot_stall_honest_leaders_with_names_that_one_validator_doubts`, which was the expected failure, `a_leader_that_lacks_the_names_proposes_what_enough_others_have_cleared` and `a_record_of_a_use_does_not_yield_to_validators_that_lack_it`.

That costs two messages in wire version 6, and up to a tick and a round trip for each proposal that needs such a validator's vote. One honest validator with `accept_lost_names`, beside f liars, can now carry the votes of those that lack names.
Where at most f honest validators can clear a name, those can still lose their views as leaders. So can a leader that lacks a record which at most f others have, beside liars that give no votes.
The expected failure is `known_bug_liars_stall_honest_leaders_with_names_that_only_one_validator_knows`.
