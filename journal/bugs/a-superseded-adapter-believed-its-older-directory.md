# A superseded adapter believed its older directory

**Found by** a tester, a model, who attacked [the fix for standbys](a-standby-believed-a-poorer-directory.md).

**How it showed.** A bank got a new BIC, and an adapter with the new directory took over and paid a message. The first adapter was promoted again,
and gave that message's repeat `RJCT RC01`.

**Cause.** Directories were compared only while messages were copied, which takes `--standby`.

**Fix.** Any adapter that awaits a promotion compares them, and its status says so if its own is poorer.

**Test.** `a_superseded_adapter_whose_directory_lacks_a_new_account_is_not_promoted` in `crates/cli/tests/paying/adapter/iso_mirror.rs`.

**What is left.** An adapter that never hears the richer one, because either is down or that one runs 0.9.0, still believes its file.
