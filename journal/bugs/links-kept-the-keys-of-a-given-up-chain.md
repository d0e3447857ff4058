# Links kept the keys of a chain that was given up

**Found by** a model testing the operator's tools, in two forms.

**How it showed.** After an accepted loss had undone new validator keys, one machine came back with the old chain. A validator with a dead disk then refused its true peers' keys, and never rejoined.
And if keys had been replaced after a block that no disk held any more, every decision to recover ended in `unknown`.

**Causes.** The links keep [a chain of their own](../decisions/reaching-peers-with-new-keys.md), which any peer can extend, and which only ever went on to a higher epoch. In the second form, `propose` also counted
validators in a standstill as sealers, and so never named the wrong key.

**Fix.** The links take the engine's chain when that has a later recovery. They also go back to it for an approved decision that accepts loss, ends the engine's epoch and names this start, and heed
no proof of a later epoch for 10 s after each delivery. `propose` leaves out and names validators in a standstill.

**Rejected.** Always admitting the keys of the engine's epoch would keep leaked keys useful against every laggard.

**Tests.** `the_keys_of_a_recovery_displace_those_of_a_longer_chain_that_it_gave_up`, `the_members_recover_from_a_standstill_that_lies_before_new_keys`.

**Cost.** None on the path of a transfer.

## A machine with undone keys never halted

**How it showed.** A machine that came back with keys that the recovery had undone got no link, so it never heard of the recovery. It ran on until its member stopped it, and could lead an empty disk to refuse its true peers.

**Fix.** A validator that holds a recovery tells any peer with which keys allow no link, on a connection of its own (`transport/src/notice.rs`). It sends its handoffs and the approved decision. The approvals are what count where most keys were undone.
The engine takes that as it takes a heartbeat with its proof, and the links leave the given-up keys.

The holder dials, so no stranger is sent a handoff. It must show a key that its chain lists, so a stranger cannot halt anybody with a true recovery. It tells only of the chain that its engine holds, since knowing of a recovery must halt nobody.

**Weighed.** A link for the undone key would keep a leaked key useful.

**A wrong guess.** I took it that the recovery's chain rules the old one out. It does not if the old one has gone on to later eras, as after four new keys. The old chain must then rule out the new. The second test showed it.

**Tests.** `a_machine_that_returns_with_an_undone_key_halts`, `a_machine_halts_although_a_recovery_has_undone_every_key_that_it_knows`, `a_stranger_that_shows_a_true_recovery_is_not_taken_for_its_holder`.

**Cost.** One byte in a hello, within wire version 6. On a network that has recovered, one more handshake every 2 s with each peer that runs with a wrong key.
