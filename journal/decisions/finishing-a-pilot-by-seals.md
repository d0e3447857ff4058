# Finishing a pilot by seals alone

## The problem

Once a pilot's last certificate exists, members may lie. [One that alone holds it](../bugs/a-liar-withheld-a-pilots-last-certificate.md) can lead `raft` anywhere, since that protocol believes any leader. The others must make the certificate again, with no new message, since the wire is frozen.

## The options

| Option | Verdict |
|---|---|
| A sealer neither adopts nor acknowledges a rival log | Needed, and not enough. With that rule alone our histories with restarts stall: the true log is never acknowledged again. |
| Sealers also save the last commit's acknowledgements, and resend them whoever leads | Not built. It adds a quorum to checkpoints. And a liar can commit rival children of the last entry, whose seals never match. |
| A sealer acknowledges nothing more | Not built. After restarts, validators of release 0.9.0 need new acknowledgements before they seal. |
| Follow the seals themselves | Chosen. The core does it all, and the module may adopt what it likes. |

## Why it is safe and live

The rule that a validator never seals a rival of what it has sealed is unchanged, and safety rests on that alone. Before anybody lies, one seal shows that its subject is committed. Afterwards, one of any 17 signers is honest.
A repeated seal is the statement that the guard has saved. Refusing a vote is always safe.

The certificate has 41 seals, so at least 25 honest validators have sealed. The other 24 commit no rival, so no laggard is led to seal one. The 25 repeat their seals, which is more than the 17 that a laggard needs.

The guard saves only a validator's highest seal. Entries beyond the last block carry the same claim, so after a restart the highest seals may all differ. In version 6 every seal of the last block therefore names the entry that made it.
That cannot hold beside release 0.9.0, which seals only the entries that it sees committed, and would wait for matching seals in vain.

## What it costs

Each vote under `raft` walks the uncertified chain once more, as each seal already did. No message or stored byte changes.

One test had to change. `liars_of_a_byzantine_epoch_cannot_fork_the_raft_epoch_before_it` needed the sealer's acknowledgement of the rival, which it no longer gives. The test now signs that for it, as release 0.9.0 would, so the refusal to seal is still what it tests.

## What remains

- More than 8 liars that withhold their seals look like so many crashes, and the switch needs 41.
- Before version 6, the stall remains if the sealers restart after sealing different entries beyond the last block. `known_bug_before_version_6_a_withheld_last_certificate_is_not_made_again_after_restarts` shows it. A sealer of release 0.9.0 still acknowledges a rival.
- By reading, liars can still spoil one laggard's seal in two ways. They can top up the acknowledgements of an entry that an election has overwritten, or fill its room for uncertified entries. It then counts among the 8 that may be missing. Neither has a test.
