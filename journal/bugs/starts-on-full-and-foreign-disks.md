# Starts on full, failing and foreign disks

Models that were testing storage, reports and earlier leads found these on release 0.5.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Turning pruning on did not free a disk with no block left | The pid file was written first | If it cannot be written, the start prunes and tries again | `a_start_prunes_before_it_needs_room_for_its_pid_file` |
| Nor a disk full of fetched history | A start pruned only segments | It prunes patches too. It does so if under four segments would fit. With one, the disk filled once more. With no such test, it removed blocks from which young balances were read, as a second model found | `turning_pruning_on_frees_a_disk_that_is_full_of_patches`, `turning_pruning_on_removes_a_new_disks_old_patches_before_the_disk_is_full` |
| A start exited on a damaged index of names | It tried again only once, and never from the genesis | It tries again for each index that it meets | `a_start_makes_every_damaged_index_again` |
| Removing `data/spare` stopped the validator with exit 2 | The rename failed, and a missing file counted as bad configuration | The segment is created instead, and any other file that vanishes gives exit 1 | `the_spare_segment_may_be_removed_at_any_time` |
| A disk that turned read-only gave exit 2, so systemd gave up | The same list of errors | Exit 1 | `a_failing_disk_may_pass_and_a_forbidden_one_does_not` |
| Another network's `data/founding` was overwritten | It was written before any preamble was read | The mark, the log and the snapshots are checked first | `another_networks_data_is_left_as_it_was` |
| "Too many open files" had blocks fetched again | Any error of a read counted as damage | Only damage does | `a_read_that_fails_for_another_cause_has_found_no_damage` |

None costs anything on the path of a transfer.
