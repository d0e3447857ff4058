# A far holder cost the leader its place

**Found by** a model that read [an earlier fix](a-stream-overtaken-behind-a-slow-holder.md). Another showed it in the simulator.

**How it showed.** Among seven validators, one honest one was 1.2 s away. Two liars had the honest leader replaced by one of themselves, in two ways.

**Cause.** Followers time the leader by their round trip to the nearest quorum. The leader chose whom to ask for a batch by its hash, which its origin can choose too. So it asked the liars and the far validator.
That made it late with a batch that it owed, although near validators held it. It also made it hold back the origin's other batches. The first of these is older than the wait for predecessors.

**Fix.** The leader asks near holders first: those within 50 ms of its round trip to a quorum. An owed batch has more than f honest holders and at most f validators are far, so an honest near one is among those asked.
A search holds other batches back without limit only while more than f near holders have been asked. Otherwise it does so for a round trip and a tick. Under `raft` it always does.

**What was weighed.** Waiting only for available batches fails both ways. With just a quorum up, an honest origin's lost batch stays one report short. And liars can call a batch available that only a far validator holds.
Measuring by the nearest f + 1, which liars cannot lengthen, would reorder honest streams wherever f validators share the leader's site.

**Tests.** Both in `far_holders.rs` fail without the fix. `batches_keep_their_order_when_just_a_quorum_is_up_and_the_leader_loses_some` guards against too short a wait.

**What remains.** If f peers are slow towards the leader alone and another is far, its own quorum is far, and it may be replaced as any badly placed leader is.
By reading, liars might also use up a near holder's ration for answers. That was not run.

**Cost.** Where at most f near validators hold a batch that the leader has lost, and all of those are slow, a later batch can overtake it. The leader cannot tell that from the attack.
[A later fix](a-stream-overtaken-on-a-narrow-line.md) removed the searches' waits, and this cost with them. The leader still asks near holders first.
