# Forks kept a laggard in the raft epoch

**Found by** a model that was testing the core, with one lying process among unchanged ones.

**How it showed.** One of four was paused while the network left `raft`. A member then turned liar and sent it 7,050 empty entries of a far term. The laggard took no certified proposal from then on,
also after a restart, and the chain stopped once the liar fell silent.

**Cause.** `raft` accepts any entry, an empty one is ready at once, and the newest round is never shed. The forks filled the tree's 8 MiB. Only proposals that are not ready are dropped for room, so each
certified one was dropped as it came.

**Fix.** In a crash epoch, proposals that are not final may fill 6 MiB. The rest holds an honest commit, whose pipeline comes to 1.5 MiB at most, and that commit frees the forks.

**Weighed** and dropped.

- Take one chain of entries in each term. One chain of 4,096 entries can fill the room too.
- Let a certificate push out whatever is ready. Until its chain reaches the anchor, a rival cannot be told from an ancestor that this validator has sealed and must hold.

**What is left,** by reading. A laggard that is full of forks cannot take a commit with over 2 MiB of proposals. No leader of a crash epoch makes one, so a liar would first have to get one stored at every
honest peer that the laggard reaches, while those were laggards themselves.

**Test.** `a_liars_forks_do_not_keep_a_laggard_in_the_raft_epoch`, with and without a restart. It stalls without the fix.

**Cost.** None. An honest log stays far below 6 MiB, since forks of old terms are shed from 4 MiB on.
