# Links kept the keys of a chain that was given up

**Found by** a model testing the operator's tools, in two forms.

**How it showed.** After an accepted loss had undone new validator keys, one machine came back with the old chain. A validator with a dead disk then refused its true peers' keys, and never rejoined.
And if keys had been replaced after a block that no disk held any more, every decision to recover ended in `unknown`.

**Causes.** The links keep [a chain of their own](reaching-peers-with-new-keys.md), which any peer can extend, and which only ever went on to a higher epoch. In the second form, `propose` also counted
validators in a standstill as sealers, and so never named the wrong key.

**Fix.** The links take the engine's chain when that has a later recovery. They also go back to it for an approved decision that accepts loss, ends the engine's epoch and names this start, and heed
no proof of a later epoch for 10 s after each delivery. `propose` leaves out and names validators in a standstill.

**Rejected.** Always admitting the keys of the engine's epoch would keep leaked keys useful against every laggard.

**Tests.** `the_keys_of_a_recovery_displace_those_of_a_longer_chain_that_it_gave_up`, `the_members_recover_from_a_standstill_that_lies_before_new_keys`.

**What is left.** A machine that comes back with undone keys may get no link, and then never learns that it should halt. It serves nothing. If the chain that it holds has replaced nearly all keys, it can
keep an empty disk from linking to any true peer. So the runbook has its member stop it. `known_bug_a_machine_that_returns_with_undone_keys_gets_no_link` is expected to fail.
A cure would have the handshake prove a recovery to a peer whose key it refuses, and has not been tried.

**Cost.** None on the path of a transfer.
