# After an admission, one liar had a running client pay twice

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** Three members admitted a fourth. One of them passed a submission on, signed that it had expired, and named the old epoch. The client took that one word, and the program signed anew.

**Cause.** An attestation does not sign the members, so a liar can show a true proof of freshness for the old set. The client still counted the liars among three, which is none.

**Fix.** A client counts witnesses as if there were one more member. It also [asks all its addresses](slow-new-machines-lost-to-old-ones.md) for their epochs every few seconds, so any honest validator within reach tells it of further admissions, retirements and new keys.

**Test.** `witnesses_outnumber_the_liars_although_a_client_has_missed_an_admission`, which was seen to fail without the fix.

**What was rejected.** Signing the members in each attestation would break the clients of 0.7.0. It would not be enough either, since after growth from 48 to 49, the liars and the laggards can attest together.

**Cost.** Networks whose size is a multiple of three need one more witness.

**What is left.** A client that reaches only liars can be kept from several changes, or from a retirement, and so can any client for five seconds. A recent checkpoint prevents that.
The answers are the same as if nobody had retired, so only signing the members in each attestation could help, and that was rejected above. `known_bug_a_client_that_hears_only_liars_takes_leavers_for_witnesses` shows it.
