# A list paid, and said that nothing was sent

A tester, a model, found this in 0.9.0. Python's `submit_all` paid ten entries, and raised `ValueError` for an eleventh that was too long or had a reserved name. That error means that nothing was sent, so a program would sign its list anew.

Each entry is checked as it is sent, and its error was raised as the whole call's. Checking the list first cannot cover a reserved name, whose use depends on the chain. Such an entry is now `Refused` as `malformed`, in its own place.

The Rust client had the same mistake in a smaller form. After an earlier signing had left, only `Unavailable` became `Unknown`. `Error::after_sending` now does that for every error that says that nothing was sent, and names each variant, so a new one must be sorted.

Test: `test_a_submission_that_cannot_be_sent_takes_its_place_in_a_list`, in `clients/python/tests/test_volume.py`.
