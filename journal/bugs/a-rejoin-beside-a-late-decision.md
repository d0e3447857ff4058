# A validator rejoined although the decision named it

**Found by** CI: `the_members_recover_from_a_backup_that_holds_a_snapshot_and_none_of_its_blocks` ended in epoch 3, not 2. It had done so once before, and a first fix readmitted a validator
whose copy of the decision comes after its certificate.

**Cause.** That validator still asked to rejoin as soon as it heard a quorum, a few milliseconds after the certificate. The request was ordered whatever came next, and ended the new epoch. Nothing was lost.
The cause was found by reading, and then shown in the simulator. The failed run left no logs.

**Fix.** After an epoch that a decision has opened, a validator waits 2 s before it asks. The failing test is unchanged.

**Cost.** A validator that the decision does not name votes 2 s later.

**Test.** `a_validator_whose_decision_comes_late_does_not_rejoin_beside_it` delivers the decision half a second late, and watches the epoch for 4 s more. It fails without the fix.
At first it replaced an older test of a late decision. A second model found that it no longer covered lost batches, or a decision that comes just as the epoch ends, so the older test is back beside it.

## Again, beside a late certificate

**Found by** CI: `sound_disks_vote_although_their_marks_named_epochs_that_were_given_up` ended in epoch 3. With 16 copies at once on two processors, 19 of 95 runs did.

**Cause.** The wait above begins with the new epoch. A validator that was still in the old one, if only by 3 ms, heard a quorum vote and asked to rejoin. The decision then readmitted it,
and the request was ordered all the same. In the logs that were read, the extra epoch began before the test restarted anything. Every test that names the epoch after a recovery had this race.

**Fix.** A validator asks only when a quorum votes in the epoch that it is in. The test is unchanged, and 147 of 147 runs then passed under the same load.

Reading found two more ways to the same end. A readmitted validator said that it voted before its disk knew, and a restart then took a rejoin. It now says so after that write.
And `recover submit` stopped once a quorum voted, although a slow validator might not have had the decision yet. It now goes on for up to 10 s, until all that it can readmit vote.

**Tests.** `a_validator_whose_certificate_comes_late_does_not_rejoin_beside_the_decision` and `a_validator_that_says_it_votes_needs_no_rejoin_after_a_restart`. Each ends in epoch 3 without its fix.
`a_decision_is_given_to_all_that_it_may_yet_readmit` covers whom the command waits for.

**Cost.** `recover submit` takes 10 s longer if a validator that the decision names is down, or has far to catch up.
