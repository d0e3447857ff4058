# With a device, a file of many payers was never paid

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** At 100 ms a signature, every run of a file with 700 payers failed and paid nothing. Release 0.7.0 paid it.

**Cause.** All payers got their ids at once, and then queued for the device. [An earlier fix](a-slow-device-signed-a-file-for-ever.md) took that wait for a device that can never sign in time.

**Fix.** Only four payers of a list sign at a time, and each gets its ids when its turn comes.

**Test.** `the_payers_of_a_list_get_their_ids_only_when_the_signer_is_nearly_free`. It was seen to fail with the fix taken out.

**Cost.** Keys in memory sign a list on four cores at most. That was not timed.
