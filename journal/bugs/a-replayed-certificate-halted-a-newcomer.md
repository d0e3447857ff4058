# A replayed certificate halted a newcomer

**Found by** a model that played a lying server.

**How it showed.** After an accepted loss, a liar sent a given-up certificate to a validator with a new disk. That one then got the decision's certificate, reported a
fork, and halted, after every wipe.

**Cause.** A laggard chose whom to ask, but took certificates from anybody. And any two rival certificates counted as a fork, though a decision is meant to be the rival of some.

**Fix.** A validator that does not vote takes certificates only from the peers that it would ask, and in its first second from nobody while a recovery is named and not yet
proved. Once one is proved, it takes none that the recovery gave up. A decision's certificate displaces those that it gives up and that are not committed, in whichever order they come.

**Tests.** `a_decision_displaces_an_uncommitted_certificate_that_it_gave_up_in_either_order`,
`a_laggard_takes_no_certificate_that_a_recovery_which_it_remembers_gave_up`.

**Cost.** One round trip more before a laggard crosses a recovery.
