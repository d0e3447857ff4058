# One lone seal kept an idle network from answering reads

**Found by** a model that read the code. Another showed it in the simulator. It was not shown on real processes.

**How it showed.** A lying leader let one honest validator of four see a quorum of prepares, and then answered no probe. Every read of the latest state was refused
as `behind` until somebody paid. The leader was never suspected.

**Cause.** The one validator had sealed a block, and rightly said so to each probe. Without the liars, a read needs its answer. But nobody owed that block, so
nothing made the chain reach it or pass it by.

**Fix.** A validator whose read has had a quorum's answers for 300 ms, with no commit in that time, submits a request to upgrade. In an epoch of the newest format
that lapses and changes nothing, but it is work, which a leader must order or be replaced. The commit certifies the sealed block or a rival, and either ends the wait.

**Not tried.** The sealer cannot suspect the leader alone, and a new leader need not learn of its lock. Passing the quorum on helps only within its view.

**Test.** `a_lone_seal_does_not_keep_an_idle_network_from_answering_reads`. The read is answered after 1.8 s, which includes the change of leader.

**Cost.** Such a read leaves a block with a lapsed upgrade. A validator that does not vote submits none, and waits for a read or a payment at another.
