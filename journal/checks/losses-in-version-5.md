# Losses in version 5

A model that wrote none of it followed the manual through losses on real processes, and read the code of suspension, of the list of sealed blocks, of bookmarks, and of archives.

## What it found

| Fault | How it showed | What was done |
|---|---|---|
| Restored validators without a checkpoint copied blocks of replaced keys on one member's word, and `propose` then took them for witnesses. | A process test failed under load. On a network of our own, they had copied within a second of their start. | A validator heeds the new keys in its file `epochs`. |
| A replaced issuer issued once two of four members had resumed, because two newcomers counted too. | On real processes | Only the members of the loss's time count. |
| A thief with a replaced key could spoil a name at a suspended account, by a claim or by an order with a name. | The author saw the first, and reading showed the second. | Both wait. |
| An archive's receipt of a loss's base failed under a checkpoint with newer keys. | On real processes | The archive gives the ancestry, or else the form without signatures. |
| A liar could strip the signatures of a listed block, so that a client saved a receipt which failed offline. | By reading, and then by a test with fake validators | Only archives and saved receipts may lack them. |
| An adapter's `/v1/status` answered 200 while its member was suspended. | By reading | It answers 503. |
| Replaced keys can halt a laggard by a true block under a false proposal. | The author saw it, and a unit test now shows it. | It is a known issue. [The decision](../decisions/old-blocks-need-their-ancestry.md) has the cures that were weighed. |

## What held

- **Three real sealed blocks.** The leader was 450 ms from the others, which were a second apart, and all were killed once it alone had sealed three blocks. The others certified six rivals, and a loss went back to the leader's disk.
  No undone receipt verified or could be renewed, the archive showed none, and every bookmark led to the right books. That stayed so after a second loss had returned to the rivals.
- **Backups of the real 0.8.0 with an earlier loss.** The activation suspended nobody. Two losses to those backups each suspended everybody, kept a freeze, and removed a replaced issuer, whose old name stayed used. Both releases judged the old bookmarks rightly.
- **Clients that only a record admits.** They drafted, showed and submitted three losses in a row, gave orders and motions, and resumed with an operator key in an HSM. Such an archiver noted the loss and halted, and such an adapter showed no undone payment.
- **A loss on a half-sealed loss** kept the removal of an issuer, although every file `orders` was gone.
- **One backup older than all four keys,** with and without pruning. `propose` refused until `--trust-backups`, and the empty machines then took its blocks or its snapshot.
- **A pilot** handed a seat over, left `raft`, retired a member, and went back to `raft` by a loss.
- **A draft with its list of sealed blocks cut out** was refused by `show`. `approve` works offline and takes it, so members must run `show`, as the runbook says.

## The changed tests

The five tests of lost orders now demand `paused` until the member has repeated its order, and a refusal after that. That is as strict about money. Two unit tests now assert a bound and a listing that were expected failures, and suspension covers both cases.
The tests of `raft` keep their workloads in version 4. The two tests of a lone holder keep their assertions under `--trust-backups`, and a new one demands a refusal without it. An old bookmark must now go back to exactly block 0, which is stricter.
The archive's test hides the validators' addresses for its stale read, and first demands the right answer with them. The drill excuses a refusal only if its own replay shows the suspension.

The test of a sole holder was too weak, and now waits before it proposes. This check changed two others. A file with a suspended payer must now send nothing, where it used to pay its other lines. The fixture that accepts an adapter's gap no longer waits for 200 while the member is suspended.

## What was not tried

No real process sealed more than 128 blocks. Bookmarks of 0.8.0 were not tried after two losses on pruned history, and no liar ran as a real process.
`status` still exits with 0 while every member is suspended, and says so on a line of its own. The scripts and fixtures wait for that exit status before they resume.

`the_drafter_waits_for_a_slow_survivor` failed once on a loaded machine, after more than a minute. Our time limit ended that run before it printed why, and 19 further runs passed. So that failure is not traced. The test replaces no key, so this check's change to the engine does not act in it.
