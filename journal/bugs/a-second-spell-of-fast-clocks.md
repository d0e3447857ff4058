# A restart in one spell of fast clocks let the next move block time

**Found by** a model that stepped the clocks of real validators.

**How it showed.** One validator restarted during five seconds of fast clocks. In a later spell it dated a block a day ahead, and a hold of ten minutes expired at once.

**Cause.** A start trusted the fast median, and kept its peers' time only as a dissent, which ended with the spell. The trusted time never went down.

**Fix.** A start takes an earlier time that more peers trust than can lie. One that sees a leap in its first 15 s tells its trusted time too. Later, the trusted time goes down to the median when a payment's id agrees with that.

**Not chosen.** If the trusted time fell by itself, even after a long wait, a spell of slow clocks would drag an idle network down. The true time would then look like a leap, and no hold would expire.

**Test.** `restarts_in_one_spell_of_fast_clocks_do_not_let_the_next_move_block_time` and `validators_that_started_with_fast_clocks_learn_the_time_from_their_payers`. Both failed without the fix.

**Cost.** After a spell in which most validators and a payer were slow together, block time waits for the next payer with a right clock.
