# A leaver on an empty disk could not help a recovery

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** A loss went back to before a retirement, and needed the leaver for its quorum. `propose` said for ever that the leaver had no link.

**Cause.** Its file `epochs` proved the retirement to its peers, who then refused it. Only a decision takes the links back, and the command drafted none while a validator was cut off. A decision also took back only a validator that had reached its epoch.

**Fix.** The command does not count a validator as cut off if a lost chain explains that. An approved loss takes the links of a laggard back to the chain that `submit` has proved to it. Empty disks can now copy a leaver's only backup too.

**Test.** `a_leaver_on_an_empty_disk_helps_to_go_back_into_a_later_epoch_than_the_first` and `empty_disks_copy_a_leavers_only_backup`. A run against release 0.7.0 failed.

**Cost.** If such a validator's line is really broken, that shows only at `submit`.
