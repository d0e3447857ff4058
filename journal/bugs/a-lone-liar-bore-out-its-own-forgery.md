# A lone liar with replaced keys forked a laggard that had a checkpoint

**Found by** a model that tested [the fix for replaced keys](replaced-keys-forged-blocks-for-a-new-machine.md) on real processes.

**How it showed.** A validator with an early disk and the newest checkpoint heard only the liar for 6 s. It committed 30 forged blocks, and halted when it met honest peers.

**Cause.** A certificate of replaced keys counted if all live peers that had come so far agreed. Silent members were taken to hold nothing, so the liar alone was all of them.

**What failed.** The first fix allowed a lone holder only after the draft of a recovery. But the runbook has members wait for one height before they draft, so `the_members_recover_from_a_standstill_that_lies_before_new_keys` hung. A liar can also send a draft itself.

**Fix.** What tells the two cases apart is that the recovering validators hear everybody. Few holders now suffice only if every other member is heard, and is behind. A draft excuses silent members only if a quorum is heard. The honest ones of that quorum are behind, so the network really is stalled.

**Tests.** `a_trusted_lone_holder_bears_out_replaced_keys_only_if_all_the_others_are_behind`, which was an expected failure, and `a_draft_excuses_silent_members_only_beside_a_quorum`.

**Cost.** While a member is silent, wiped validators copy such blocks from a lone holder only once a recovery names them. They could not have voted before that anyway.

**What is left.** If the liar really is the only one ahead, or the members are recovering without the honest holders, a laggard hears just what it would from the honest holder of the last copy. It must copy that.
