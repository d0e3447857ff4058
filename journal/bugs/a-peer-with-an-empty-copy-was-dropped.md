# A peer with an empty copy was dropped

> Superseded by [The upgrade to version 3, and the import of old names](../decisions/upgrade-to-version-3.md).

**Found by** a model that read [the inquiry for further payers' names](further-payers-of-earlier-releases.md), as a lead.

**How it showed.** In a test, a validator that had asked before its peers had copied or learnt a name did not learn it until its next start.

**Cause.** A peer that had told all that it had was never asked again, though copies grow.

**Fix.** Only a peer that says that the chain has no such name is dropped, and a peer says so only once it has read every earlier block itself. Until then it answers "none yet", which is new in wire version 6. All other peers are asked again, at intervals that double up to 64 s.

**Test.** `a_peer_whose_copy_was_empty_or_short_is_asked_again`.

**Wrong guess.** At first such a peer gave no answer. Four unchanged tests, which expect a sound peer to answer every request, failed.

**Cost.** A validator that lacks blocks sends each such peer one small question a minute. That includes every validator of a new network on which all prune.
