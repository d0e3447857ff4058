# A stale balance from one liar

> Superseded by [Freshness is a proof](../decisions/freshness-is-a-proof.md).

**Found by** a model that tested the clients. The stale balance was a caveat of the manual.

**How it showed.** A liar answered a new client's `account()` with "the latest block is 0". Python then raised `not_found` for an account that held money.
Any other old state was believed too.

**Cause.** A proof shows that a state was true, and not that it is the latest. `account` took one validator's.

**Fix.** In both clients, a read without a height takes the newest of f + 1 answers, as `balance` always did. `only`, `Proofs::Skipped` and
`cross_check=False` still ask one.

**Tests.** `liars_cannot_give_a_new_client_a_stale_balance` and `test_a_liar_cannot_have_the_opening_state_taken_for_the_latest`.

**Cost.** Such a read is 17 signed reads among 49 validators, where it was one. That includes the reads of `bench`.
