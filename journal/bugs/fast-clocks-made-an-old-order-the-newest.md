# After fast clocks, a second loss kept an old order in place of a newer one

**Found by** a model that tested [what a loss keeps](a-loss-gave-authority-back.md) on real processes. No release had it.

**How it showed.** An account was unfrozen while all clocks were an hour fast, and was frozen again after a loss. After a second loss, it paid.

**Cause.** Orders were ranked by block time, which a loss can take back.

**Fix.** Validators and the drafter rank the orders of generations that have ended below all others.

**Test.** `stale_orders_kept_by_a_loss.py`, which was seen to fail.

**Two ended generations.** A model that audited the manual saw that block time still ranked their orders. Orders now rank by the handoff that ended or superseded their generation. `orders_rank_by_their_generations_whatever_the_clocks_said` failed before that.

**Generations that one loss has superseded.** Block time still ranks their orders, but those [no longer count](a-loss-brought-back-an-undone-order.md). What that loss kept stands for them.
