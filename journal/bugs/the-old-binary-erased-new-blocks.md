# The old binary erased new blocks

**Found by** a model that tested the [revised rules](../decisions/revising-the-ledgers-rules.md), before their release.

**How it showed.** A network was upgraded from 0.5.0 and made 20 payments. Then 0.5.0 was started once more on the same folders. It cut each log at the first new block, so no validator held those payments.

**Cause.** Stored proposals got a bit that earlier releases cannot decode, but files kept format version 2. Releases 0.4.0 and 0.5.0 take such a frame for damage, and cut the log there.
The storage tests that pin bytes did object. They were answered by having every storage test write unmarked proposals, where their own comment asked for a new version.

**Fix.** Format version 3, and marked proposals go only into files that this release has begun. The first start on an old folder also leaves a bare preamble under the name of snapshot 0, since snapshots are all that
every earlier release opens before it changes anything. The storage tests write marked proposals again, and the old pins keep chains of their own.

**Tests.** `a_start_shuts_earlier_releases_out_before_it_changes_their_log` crashes the first start on each old sample at every step. `the_newest_sample_holds_the_chain_that_this_release_makes`
fails if proposals or the state change under one version. As processes, 0.3.0, 0.4.0 and 0.5.0 each refused an upgraded folder, with its mark and without, and left every byte as it was.

**A wrong guess.** The new version in the mark and in new segments seemed enough. But 0.4.0 and 0.5.0 prune and remove drafts before they read the mark. And if the mark is lost and an old segment is damaged,
they cut the log at that damage before they meet a new file.

**Cost.** An upgraded folder has one file of 48 bytes that looks like a snapshot. Release 0.3.0 refuses with exit 1, as it does for every failure of storage.
