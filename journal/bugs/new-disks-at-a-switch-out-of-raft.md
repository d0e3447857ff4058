# New disks at a switch out of raft

**Found by** a model that was testing the core, on release 0.5.0.

**How it showed.** Two of five validators lose their disks under `raft` while the chain waits at a switch to `pbft`. They come back empty and help to certify the
last block. The new epoch then had three voters of the four that it needs, and could not order their rejoins. Only the members' decision to recover got it going.

**Cause.** A validator without its disk could not know that it had not already voted in the new epoch.

**Fix.** It can know, if a majority of voters tell it that they have yet to seal the last block. At least 9 of those 25 are honest, so the 41 seals did not exist when
it started, and no earlier process of it was ever in the new epoch. With that *alibi* it votes there at once (`flow/exit.rs`). To make sure that a majority can say so, voters
hold back that one seal until 41 validators vote or have their answers. The questions are the probes that reads use, so no message is new.

**What was weighed** and dropped.

- Readmit whoever seconded the last block. The certificate may have existed before, on the lost disks alone, and the validator would then sign twice.
- Ask the peers whether the new epoch has begun. That takes 33 answers, and there are fewer. Asking about the seals takes only 25.
- Trust a mark file that has survived. It would not help a new machine.
- Order the rejoins before the last block. The switch is at a fixed height, so that needs a new version of the ledger.

**Wrong guess.** The first version counted a peer as a voter by its last heartbeat. One that had just come back empty still passed for one, and the seals left too soon.

**What no fix can mend.** Seventeen disks can be lost after the seals have left, which is within a heartbeat's timeout of the switch. The other 32 cannot tell that from a network in
which those 17 and 16 liars have committed blocks under the new protocol. It is the same as losing 17 disks just after the switch, and the members must decide.

**Tests.** `a_switch_out_of_raft_is_made_with_a_bare_majority_of_disks` in the simulator, and `a_switch_out_of_raft_is_made_although_two_of_five_lose_their_disks_while_it_waits` on
real processes. `validators_that_may_have_voted_after_the_switch_are_not_readmitted_on_the_word_of_liars` fails if one answer fewer is enough.

**Cost.** None while 41 vote. A switch that has waited goes on up to a few round trips later.

## The alibi was lost on the way

**Found by** a model that was testing that fix, on real processes. The same stall came back if the pilot had had an earlier epoch, if the new disks started from a snapshot, or if they
restarted while they caught up. The first tests had pilots of one epoch and 20 blocks.

**Cause.** A new disk said that it had its answers as soon as they came, even at height 0, and the voters released their seals. Each of those three then dropped the answers.

**Fix.** It says so only once it has caught up with the voter that asks, and voters ask only while they hold the last seal. One that stands still or lacks a recovery could not use an alibi, and no longer claims one.

**Weighed** and dropped: keeping the answers from epoch to epoch. An answer belongs to a seat, and an earlier epoch's key for that seat may have been retired since. Within an epoch that cannot be:
the engine commits only between two polls of the transport, which closes the links of replaced keys before the next.

**What is left.** A switch that began to wait under 0.5.0 has released its seals, and the changelog says so.

**Tests.** The three `new_disks_vote_after_a_switch_out_of_raft_although_…` in the simulator. Each stalls with three voters without the fix.

**Cost.** The seals wait until the new disks have caught up. Those could not have sealed sooner.

## A restart as the seals left

**Found by** the model that made that fix.

**How it showed.** New disks that restarted between the release of the seals and their first vote had no answers, and could get none. Three of five voted, and the members had to recover.

**Fix.** The answers go into the checkpoint before the validator says that it has them. After a restart they prove less: that no process before the one that asked entered the new epoch. All later ones wrote to this disk.
So the validator is then like any other with its own disk. The store must find the log whole and as far as the mark, and the peers are asked for its marks before it votes. A backup or an image that holds the answers fails those checks.

**Weighed.** Asking whether the new epoch has begun takes 33 answers of 49, and the stall has fewer voters.

**Tests.** `new_disks_vote_after_a_switch_out_of_raft_although_they_restart_as_the_seals_leave`, `new_disks_vote_after_a_switch_out_of_raft_whenever_they_lose_power`, `a_backup_that_holds_an_alibi_does_not_vote_again_after_the_switch`.

**Cost.** One more checkpoint for each new disk under `raft`, in a form that earlier builds take for amnesia. Nothing on the path of a transfer.
