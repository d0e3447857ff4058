# A snapshot with an unsealed handoff

**Found by** a model that refereed the snapshots' code, with a patched peer against unchanged validators.

**How it showed.** A liar offered a true snapshot and left the seals out of its handoff. The validator stored it and exited, and so did every later start.

**Cause.** `EpochChain::extend` did not read the certificate of a header that it knew. The download took that for a check, and stored the peer's copy.

**Fix.** `Manifest::of_offer` is the only way to a downloaded manifest. It checks all of it from the genesis, with the code that a start uses, before the file gets its name.
An offer that fails counts against its offerers, and another peer's is tried.

A lead came with it: an offer was checked on arrival and not again, so a snapshot of a given-up chain could be stored after an honest peer had shown the recovery. Now a peer tells the eras of its
chain and not only of its snapshot, a survey hears more peers than can lie unless its time runs out, and offers are checked again when a recovery becomes known and before they are stored.
A proved recovery displaces the given-up handoffs that a liar taught first, and the engine passes on no offer that a recovery which it knows rules out.
The first fix lacked both, and a later testing model had a new disk store a given-up snapshot.

**Test.** `a_snapshot_whose_handoff_has_no_seals_is_not_stored`, with the liar `unseal`. Without the fix it stops with the same message as the real validators.
`replica/tests/stored/given_up.rs` has the liar with the given-up snapshot.

**Cost.** A download checks each era's handoff a second time.
