# A key that can never sign was called unavailable

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** A key made with `--always-auth` gave `device_unavailable`, which tells its user to try again.

**Cause.** Such a key wants a login for each signature, and `UserNotLoggedIn` counted as a passing fault.

**Fix.** When a signature fails, the key's attribute is read, and such a key is refused for good with its cause.

**Test.** `no_output_replaces_a_devices_key_file_or_pin_and_a_key_that_never_signs_is_refused_for_good`. Only the tester's script was seen to fail without the fix.

**Cost.** None.
