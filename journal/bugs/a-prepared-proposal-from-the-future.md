# A prepared proposal from the future stalled the chain

**Found by** a model that stepped the clocks of real validators.

**How it showed.** A proposal was prepared while all clocks were an hour fast, and one of its voters died. With right clocks again, a validator that had been away dropped the proposal each time that it fetched it. The other two were locked on it.

**Cause.** Only a certificate let a proposal from the future in.

**Fix.** So does `Backing::Prepared`, which a module's fetch gives in a Byzantine epoch, and which ancestors inherit. `Backing::Quorum` would not do: `raft` gives it to every entry, and a decision gives it to a base that one liar can name.

**Test.** `a_proposal_that_was_prepared_while_the_clocks_were_fast_does_not_stall_the_chain` failed without the fix.

**Cost.** Block time leaps to that proposal's date, as it would have if the voter had lived.
