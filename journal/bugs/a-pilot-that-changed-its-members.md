# One liar forked a pilot that had changed its members

**Found by** a model that tested epochs on real validators.

**How it showed.** Two of five validators under `raft` were cut off. The rest retired one of them, and switched to `pbft`. One member then showed the pair an old copy of itself. Those three were a majority of the first epoch, and the same money got two receipts.

**Cause.** The exit quorum was counted only among the pilot's last members. Each earlier set had ended with a plain majority. Admissions alone have the same effect.

**Fix.** `EpochChain::laggards_of_pilot` names the members to wait for. A validator refuses the order as `behind` while it names any, and `switch` refuses beforehand. A member counts as past a change if it sealed that handoff or a later one, or has shown such a height. Under `raft` its word is enough.

**Not chosen.** A larger quorum for changes cannot work, since a grown network's liars may be a majority of its founders. Demanding that everybody is up would refuse a switch for a member that saw every change and then went down.

**A bug of the first fix**, which a model found on real validators. Voters held back the last seal instead. A rolling restart made them forget how far a dead member had come, and the chain then stopped at the switch's height, where nobody could cancel it.

**Test.** `a_pilot_does_not_end_while_liars_could_go_on_with_an_earlier_set_of_its_members` failed without the fix. `a_pilot_ends_without_a_member_that_saw_its_changes_before_it_went_down` guards against waiting too much.

**Cost.** The switch may wait for a member that has been down since a change, until it returns or is retired. Validators forget a dead peer's height when they restart, so after a general restart they may wait for one that had seen the change.

**What remains.** A validator of release 0.7.0 still takes such an order. Nobody can tell a stopped leaver from one that is cut off, so several cut-off leavers and the liars can still go on among themselves. A new disk that has no checkpoint and hears only them believes them.
`known_bug_cut_off_leavers_of_a_pilot_continue_its_chain_with_a_later_liar` shows the fork in the simulator, with two leavers and one liar. With the leavers stopped, it found none.
