# A statement until now missed payments

**Found by** a model that tested wrong clocks.

**How it showed.** With block time ahead of the machine's clock, `statement --until now` exited 0 without a payment that had just settled.

**Cause.** `now` was the machine's clock, and payments are dated by block time.

**Fix.** If the latest block is dated later than the clock, the period ends a microsecond after it. Validators make an empty block to close that period too.
My first fix waited for no such block, trusting that each proposal is dated after its parent. Nothing enforces that, and a testing model got statements that left payments out after a step of the clocks.
`close_period` also asks in turn to close a time near the present, since only that ends a hold on block time.

**Test.** `a_statement_until_now_holds_every_payment_although_block_time_is_ahead_of_the_clock`, and the one after it. The fix costs one more read.
