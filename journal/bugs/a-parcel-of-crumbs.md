# A parcel of crumbs

**Found by** a model that read the code for what a lying peer can reach, and ran a patched leader against unchanged validators.

**How it showed.** Four parcels of 460,000 batches of one byte took 196 MiB of an honest validator's memory, and counted as 12.

**Cause.** A parcel could hold any number of batches. Each takes 5 bytes there and about 100 in memory.

**Fix.** The count must be that of the batches which the proposal names as carried, so 1,024 at most, and is compared before any is decoded. The note is read through a limit of its own.
A parcel's charge now includes its batches' overhead.

**Test.** `a_leader_that_deals_crumbs_is_convicted`, with the liar `crumbs`. The liars that repack a parcel now leave out the batches that their proposal does not name, or lawful ones would be convicted.

**Cost.** A parcel is charged up to 100 KiB more until its batches are taken.
