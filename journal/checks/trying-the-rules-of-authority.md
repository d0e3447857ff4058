# Trying the rules of authority

**Result.** A model that wrote none of it tried the judge of decisions, kept keys and seats, the confirming epoch and attestations of the era, on real processes. It found one new fork and one false promise.
The fork is mended, and the promise is mended in part.

## Found

| Fault | State |
|---|---|
| A quorum of undone newcomers never halted, and gave receipts on the given-up chain. Release 0.8.0 halted them. | [Mended](../decisions/retired-keys-prove-no-recovery.md#a-check-by-a-model-that-did-not-write-this) |
| A new client believed a quorum of replaced keys beside an honest validator. | [Mended unless the thieves make a handoff](../decisions/what-a-quorum-of-old-keys-can-do.md#a-check-by-a-model-that-did-not-write-this) |
| `recover submit` could begin its wait for running clients before the loss was confirmed. | Mended. It was found by reading, and has no test. |

## Two tests that had failed without a known cause

**"It has copied the thieves' chain."** The test killed a validator, restarted it on an empty disk, and read its height from `status`. For a validator that does not answer, `status` gives what a peer last heard.
After each of three kills, it showed the dead process as `voting` at the paid height for about 0.1 s. That alone fails the old assertion, and no run has shown a new process above block 0. The failed run's logs were not kept, so this is the only cause that we could reproduce.
A wait for one peer to miss the validator left the race with the other two. The test now takes only the validator's own answer, and demands height 0.

**The reader of an archive noticed a loss in some runs only.** It asks all validators at once, and starts from the genesis. Three showed a recovery by replaced keys, and the fourth showed the later keys. Whichever came first won.
Holding either side back for 0.7 s decided the result in six of six runs. The test now stops the validators before it reads, and expects its first text again.

## Tried without a find

- Seven validators replaced three validator keys and an operator key, retired a member, and went back to backups from before all that. No key and no seat came back, the undone payment was not found, and the audit passed.
  We also killed all of them before the confirmation, lost the disks again before it, wiped the three that had to restart, and began with four empty disks and no file `epochs` or `orders`. Clients had the newest checkpoint, or one from between two new keys.
- Two validators of the real 0.8.0 and two new ones recovered in version 4, with and without loss. Each release approved and submitted the other's drafts. The network then activated version 5, and went back to its backups of version 4.
- A sealer fell silent after a loss. An absent member with its disk took its place at once. One with an empty disk copied nothing from two peers, until a second decision named it. Both are now tests.

## The changed tests

Those of decisions, keys and looks are as strict as before, or test a rule that has changed on purpose. Tests that go back to replaced keys are pinned to version 4, which alone does that.
The two tests of a standstill before new keys now start their validators with `--trust-backups`, as an operator now must.
The test of a missed retirement had lost its six unaware validators, and a new test has them again for a new client.

## Not tried

We ran no validator that lies, no look that is held open for 15 s, no rival lost chains, no loss under `raft`, and no more than seven validators. Thieves were honest programs with old keys.
A dropped decision that keeps seats was only reasoned about.
