# A new validator key, and links that knew more than the engine

**Found by** a model that ran a patched liar among real validators.

**How it showed.** A lying leader kept the only certificate of a change of key, and showed it only in handshakes. The links then refused the old key, and the engines counted no other. Nothing was committed again.

**Cause.** The links go by every handoff that begins an era. The engine heard only of changes of members, and took the certificate only of a retirement.

**Fix.** The transport reports each new era. The engine takes the certificate of any proved handoff that ends its epoch, and syncs every commit that begins an era. Accepting the old key on links instead would have kept a thief connected.

**Test.** `new_keys_that_a_handshake_proves_are_reported` and `a_change_of_key_that_only_a_handshake_proves_ends_the_epoch`. Both failed without the fix.

**Cost.** One more sync at each change of era.
