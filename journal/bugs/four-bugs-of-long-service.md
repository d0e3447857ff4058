# Four bugs of long service

[Six reports](../checks/six-reports-on-long-service.md) had left four bugs open. Three are mended, and the fourth is not.

## An archiver began a second archive

Only a running process remembered the last entry that it had seen. Now the file `archive-end` does, and the check has moved from each round of the archiver to each look at the index and each append.
So a disk that vanishes in the middle of a long round is noticed too. Validators keep the same file, so that none prunes behind a second archive which a new archiver has begun.

The file lies beside the mark, since operators move `data/` aside after a recovery. It holds no URL, so an archive can be copied to another store. A damaged file stops the archiving, and a failed write does not,
because a full disk must still prune. A new machine without the file still cannot tell an empty folder from a new archive.

## A new validator trusted replaced keys

It now reads the `checkpoint.json` beside its genesis, and links by those keys until its own chain has reached them.

The first plan used the checkpoint only for an empty disk. That left two holes. A machine that restarted after copying a few blocks went back to the founders' keys. And links took the keys of any longer chain that the engine had copied, so
one lying member could have let the thieves in. One rule now covers both: a chain displaces the checkpoint only if it has the checkpoint's era, or a recovery that present keys vouch for.

The price is that members who go back to a backup from before the checkpoint must move that file aside. A lying member can still have the machine copy false blocks of an old epoch. To prevent that, it would have
to take only snapshots from after the checkpoint, and its peers need not have one. That was [fixed later](replaced-keys-forged-blocks-for-a-new-machine.md) in another way.

The engine also learns the checkpoint's recoveries. That is the fact which [earlier attempts](a-copy-of-a-given-up-chain.md) lacked, so no liar leads such a machine onto a chain that those gave up. Without the checkpoint, that known issue stays.

## Damage stayed open after eight lost commits

Damage has no known end, so a peer could name only eight places in it. But the validator can look whether the eighth place still lies in its own damage, and the peer's next lead now goes on from there if so.
That look must not note the damage that it meets, or each place that a liar names would become a hole.

## A loss undoes posted records

This was worse than reported. With all four members' client and API certificates renewed since the backup, `recover propose` reached no validator, so the recovery could not even begin.
The runbook now says which certificates to list by hand, and to post the records again. The decision's text names them, and a script in `scripts/known-issues` follows those steps.

We weighed three ways to keep the records, and built none.

| Way | Why not |
|---|---|
| The decision carries them into its block. | That block's proposal has only a short memo, and 49 records can take 125 kB. Validators would also have to keep the newest roster, with a proof, beside their marks. This is the right way, and needs a new format. |
| Each approval includes a signed order to post again. | An order names its generation, which rests on the keys of an epoch that has not begun. It would also leave out the members that do not approve. |
| Each machine keeps the newest record that it has ever seen. | New machines have seen none, so machines would admit different clients. A record that a leaked key had posted on the lost chain would stay in force, and the chain would not show it. |
