# A peer removed the barrier against earlier releases

**Found by** a model that played a lying peer.

**How it showed.** One request for a piece of snapshot 0 made every validator delete the file that [keeps earlier releases out](the-old-binary-erased-new-blocks.md). No loss was shown.

**Cause.** The barrier is a snapshot that cannot be read, on purpose. Listing passed over it, but opening by height did not, and a snapshot that cannot be read is removed.

**Fix.** Opening passes over it too. Every read of a snapshot goes through one of the two. It costs nothing.

**Test.** `no_peers_request_lets_earlier_releases_in_again`.
