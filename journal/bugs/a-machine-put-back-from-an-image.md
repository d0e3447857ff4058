# A machine put back from an image undid a receipt

**Found by** a model that was reading the code. Another, testing recovery, showed it on real processes of release 0.5.0.

**How it showed.** Under `raft`, with one of three validators down, the leader gave a receipt, and power failed before the follower had the
certificate. The leader's machine was put back from an image, mark and all. After all three had started, the follower failed again, and the other two
certified another block at that height.

**Cause.** The follower had sealed the block, but reported only its certified height and the marks that it had seen since its own start. Nothing
told the leader that it had forgotten an acknowledgement.

**Fix.** In a crash epoch a report also holds the peer's last checkpoint and the last entry that it has sealed. Raft's new rule 5 treats every start as
a possible rollback: the validator moves to the latest reported term, casts no vote in it, and votes for no log that ranks below a sealed entry. The
reports that a start needs meet every majority, so one comes from a sealer of each block with a receipt. A sealed entry is committed, so any majority
with sound disks still holds a log that can be elected.

**Test.** `a_machine_that_is_put_back_from_an_image_undoes_no_receipt_under_raft`, in the simulator. Without the rule it ends in a second seal.

**Rejected.** Keeping peers' marks on disk adds up to 3.8 KB to every checkpoint, and misses votes that came in a relay's quorum, which carries no
marks. Waiting until one holds what the peers have sealed can wait for a certificate that needs one's own vote.

**What is left.** Two machines that are put back at once may hear only each other and validators that missed the block. No rule short of waiting for every
peer excludes that.

**Cost.** About 120 bytes in a report, and a change of the wire. An election that is under way when a validator returns cannot have its vote, and may take a second term.
Nothing on the path of a transfer.
