# Old blocks need their ancestry

**The problem.** Replaced keys can certify any block of their time. A laggard therefore asks the present members, but after a loss of disks only one may hold the chain. It took that one's word if all the others were behind, or if a decision named it and few denied the block.
So a liar could have it copy a forgery. `recover` then saw many holders, and took the forgery for the newest backup. Expected failures showed both.

**The choice.** With no more holders than can lie, the holder must prove that the block is an ancestor of the next known handoff, or of a block that the approved decision keeps. Wire version 9 has a request for that path. A second request fetches the headers under a base that is only sealed,
since only a loss of version 5 lists those.

Honest validators now copy no forgery before the draft, so counting holders means something. If only replaced keys certify the newest block, `propose` needs more members than can lie to hold or to have sealed it. Otherwise it refuses, unless `--trust-backups` is given, and in version 5 every approval signs their numbers.

## Options

| Option | Result |
|---|---|
| Fetch backwards from the base by hashes | It needs no new message, but holds the whole chain in memory before the first commit. |
| Tie blocks to the decision alone | Restored validators could then no longer catch up from a survivor before the draft. The handoff at the end of their era serves as well. |
| Only name the holders as a risk | Every loss already asks for `yes`, so one more line would stop nobody. |
| Build on the highest block that enough members hold | The holders of later blocks refuse that, and it may give up true receipts. `--without` does it on purpose. |

**What we had missed.** Two kinds of block have no proof: those of versions 1 and 2, and those before the hole in a standstill's log, which must be copied before the draft. We first kept the old rule for them, but any liar can say that it stands still, and send a draft.
So they are copied on one member's word only if the validator's operator starts it with `--trust-backups`. We tried not to count such a validator as a holder, but it bears the blocks out for the next laggard, and forgets at a restart how it got them. So the option is that member's word for them.

A validator also knew of replaced keys only from its checkpoint or its peers, and not from its own file `epochs`. Restored without a checkpoint, it copied a lone holder's blocks within a second, and `propose` then counted it as a holder.
The process test had passed only by proposing sooner than that, and failed on a loaded machine. The validator now heeds that file, and the test waits first.

**What it costs.** Each stretch of replaced keys takes its source a few dozen reads of headers. A lone holder on release 0.8.0 cannot give the proof, and must be upgraded first. Backups that were taken at different times now need the option, if a third of the keys were replaced after them.

An ancestry proves a block, and not the proposals under its certificate. A liar with a quorum of replaced keys can still pair a true block with false proposals, on which the laggard halts as before. An expected failure shows that.

We tried three cures on paper. Dropping a certificate whose execution diverges would hide a true divergence, and misses a false proposal that makes the true block, since a header does not name its proposal.
Following the proposals' hashes back from the decision's base, as the trail of a crash epoch does, is sound. But it must hold an id for each proposal before the first commit, and a backup can lie millions of them ahead.
Taking only the decision's named holders as sources does not help before the draft, nor if the liar is among them. The blocks stay true in every case, so the harm is a halt.
