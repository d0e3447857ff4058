# A second reading after 0.9

A reviewer, a model, read the changes made to existing tests in the first work on bugs after release 0.9.0. It found them in the diff, had written none of them, and ran nothing.

## The changed tests

| Tests | Verdict |
|---|---|
| The simulator's busy machines, late machines and stream, now pinned to version 5 | **Looser.** Their author reports two missed limits in version 6, where new networks begin: starved followers add 35 ms where 25 are allowed, and a restarted validator fetches too many bundles. Pinning chooses the history that passes. Unpin them and mend the system, or add both misses as expected failures. |
| A validator that sends junk, and five deleted tests of rations | **Looser, on purpose.** Nothing bounds stored junk now. Only a ration would restore that, so the known issues should say it. |
| A key that comes back in version 4 | **Looser.** The gateway now refuses the move, so four tests no longer meet a returning key. A validator of 0.9.0 still takes it. Keep the cases, and the expected failure, in a script with such validators. |
| A rollback in version 4 after new operator keys | Follows the new rule, but is **a little looser**: it never submits too few approvals. Expect a refusal before the third. |
| The rate of a network that has just settled a transfer | As strict. Only the payer's balance grew. |
| Seven tests that now make the rollback of 0.8.0 | As strict. |
| Rollbacks that name version 5, keep keys or list their blocks, and the deleted test of a draft in version 4 | Follow deliberate changes. |
| A client that outlasts the founders | Follows: `pbft` replaces `raft`, whose refusal has its own test. |
| An unlisted key, an unread message, a paused answer, a transaction without a key, another clearing system | Follow, with equally exact answers. |
| A rejected key behind an open gap | Follows. It may get its rejection back, and an unused key must still wait. |
| Accepting a gap | Follows. Only the same gap, grown, may be accepted again. |
| A pilot's end, and liars who offer laggards a rival | As strict, with the same limits. |
| Three expected failures that became ordinary tests, the rescuer's heights, the adapter's readiness, deltas | Stricter. |
| The vectors of version 5 | As strict. The release's last hash replaces a comparison of files. |
| Rolling from the last release | Follows. It starts at 0.9.0, and no longer at 0.8.0. |
| The checker, the ledger's random runs and other helpers | No assertion is weaker. |

## The claims that no fix exists

**A directory that omits a former BIC.** The argument holds for an empty folder and a bank that is not enrolled: a renamed bank with a new account looks like a new bank. Demanding enrolment or a UETR would end the case, at the price of refusing such messages.

**Old machines that run on.** It holds while no new machine is heard. The seven seconds in which one is within reach are a choice for speed. A long look now counts from when it should have ended.

**Holders of a quorum of replaced keys.** It holds, since the checker gets the same bytes on both chains. `status` now warns of a stale checkpoint.

**Keys in an accepted gap.** It holds where no copy survives. It does not cover a rejection that another database still has, which the chain can be told again. For a gap it assumes that keys carry no date and that validators may forget them.

**An adapter of 0.8.0 that rejects a repeat.** It is incomplete. That program cannot change, but its successor could wait for the operator's word in place of five seconds. No fix keeps the takeover automatic.

**Lists that rest on 17 witnesses.** No promise is broken, since 17 liars are too many. But a fork also needs the honest validators split, and a false list does not. So this is weaker than proofs, by choice.

**A validator that announces a version and fails.** It holds. Any evidence can age, and any threshold above a quorum gives liars a veto. The reviewer saw no change to `upgrade submit`, which was the avoidable part.

**Two files without a common payer, a second name, and a lost name.** All hold. The first assumes that strangers may use the same name, which its entry says.

**A message without a copy.** It holds once every copy is gone. It does not show that one copy must be enough: the payer could wait for a second while the payee is down. A lost salt, the six days of 0.8.0 and a directory without a former account are outside the proof.

## What was done about it

The two misses in other histories now have expected failures, and they and the junk are in the known issues. The system was not mended for them. The rollback's test submits too few approvals first. The four tests of a key that returns in version 4 were not restored.
