# Freezing version 5 and wire version 9

The vectors of version 5 were those of version 3 under another number. They lacked the registry, rows, labels, losses and the shorter proofs. They were also stale: tests only verified them, so nobody saw
when the ledger stopped making the same state roots. A test now makes the vectors of versions 3 and 5 anew, and compares.

Those of version 4 differ from today's from the first issue on. They were written before that version took notes of issuers, and stay as they were published.
A network that the released 0.8.0 wrote with every kind of operation opened and passed its audit, so version 4 itself has not changed.

The wire's frames had left bundles, citations and covers opaque. A bundle and a parcel are compressed, so only their reading is pinned. Pieces and covers are pinned by a hash, for six sizes.

The stored network has a loss, institutions, holds, snapshots, a delta, an archive and two adapters. A start passes over a delta or a snapshot that it cannot read, so the test checks what each validator has loaded.

Not pinned are the notes of former issuers, which only an upgraded network has, an archive's snapshot, a standby's mirror, and the adapters' messages to each other. The API's new messages have only their numbers in `validator.proto`.

## What release 0.9.0 really yields

That check ran on a build that already salted releases, and 0.9.0 was published without the salt. So the vectors and the stored network described a version 5 that no release has. A validator of that
build would have forked from 0.9.0 at the first expired hold. Reading the whole difference of the ledger, its types and its legacy rules showed no other change to what is yielded.

- The salt moved to version 6.
- The published vectors of version 5 are back as 0.9.0 has them. They verify, but 0.9.0's own generator does not make them: they are from an earlier build. That generator, built from the release's source, ends its chain with the
  hash `31d58c81…62ba`. Today's ends with the same, and `version_5_yields_what_its_release_does` pins it.
- The stored network was written anew by the released program. It has two expired holds, and today's build replays it from the log and passes its audit. The salted one failed that audit, as it should.
