# An output file lost its group, or replaced the checkpoint

**Found by** a model that tested the payer's commands on real processes.

**How it showed.** A results file came back readable by the runner's group instead of its own. `--receipt net/checkpoint.json` broke every
later command. A link was replaced by a file.

**Cause.** Only the mode was copied, and the checkpoint was not among the protected files.

**Fix.** The new file takes the old owner and group where that is allowed. If the group cannot be kept, the new one gets no more than
everybody had. Links are followed. Only the commands that write a checkpoint may replace one.

**Test.** `an_output_keeps_its_group_and_the_link_that_leads_to_it` and `no_output_replaces_a_key_or_what_a_network_needs`.

**What failed.** A model that tested the fix found that following links let `/dev/stdout` replace a log that the shell was appending to. A file that
the command prints to is now refused: `an_output_does_not_replace_the_file_that_the_command_prints_to`.

**Cost.** None.
