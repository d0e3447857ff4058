# A recovery passed over a survivor that heard no peer

**Found by** a model testing the operator's tools.

**How it showed.** The only validator with its own disk answered clients, but had no link to its peers. `recover propose` listed it under "no answer", and the
decision undid its receipts.

**Cause.** The command asked for the validator's newest header by an ordinary read, which a validator that hears too few peers refuses. It then dropped the validator in silence.

**Fix.** `GetHandoffs` gives that proof whether or not the chain is known to stand. While a validator answers and has not proved its height, `propose`, `show` and
`submit` refuse with `unproved`.

That alone was not enough. The decision then kept a block that no other validator could fetch, and `submit` ended in `unknown`. So the commands also refuse while too few have a link
to a holder of that block, and say whose links to mend.

**Tests.** `a_survivor_that_hears_no_peer_is_not_passed_over_by_a_recovery`, `a_validator_that_has_not_proved_its_height_is_not_passed_over`.

**Cost.** A liar that claims a false height now has to be named with `--without`.
