# A standby believed a poorer directory

**Found by** a model that read the assumptions of release 0.9.0.

**How it showed.** A standby with an empty folder took a `directory.toml` that left out a former BIC or account, and so could pay a `TxId` again.

**Cause.** Only `directory.db` catches such a file, and the mirror did not copy it.

**Fix.** A standby asks for it every two seconds, which costs a digest while nothing has changed. If its own file is poorer, it refuses a promotion
and stores what it has learned, so its next start refuses the file too. An adapter with an empty folder that never hears a richer one still cannot
tell a new BIC from a new bank, since both change the file alike.

**Tests.** `a_standby_whose_directory_lacks_a_former_account_is_neither_promoted_nor_started_again` in `iso_mirror.rs` in
`crates/cli/tests/paying/adapter`.

**Cost.** Once the first adapter has a new bank, its standby needs the same file and a restart before it can take over. An adapter of 0.9.0 refuses
the new question, and its standby then copies as before.
