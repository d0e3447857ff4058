# Whole copies at a restart

> Superseded by [The upgrade to version 3, and the import of old names](../decisions/upgrade-to-version-3.md).

**Found by** a model that tested [the withheld votes](a-forgotten-name-through-a-liar.md).

**How it showed.** Two of four validators had pruned under 0.3.0. With one validator down, the restart of a pruner held up every named payment for 9 s.

**Cause.** Its peers' whole copies differed in their pages, so neither was sure by itself. Each start then waited out the silent peer before it counted them, and doubted every name meanwhile.

**Fix.** Whole copies from more peers than can lie count as soon as they are on disk. One of them is true, whatever the other peers would say. The validator still asks those.

**Test.** `a_restart_needs_no_word_from_any_peer_if_enough_whole_copies_are_on_disk`.

**Cost.** For the moment until a further peer has answered, a used name may get `unknown` with one holder's number, where it got "not yet".
