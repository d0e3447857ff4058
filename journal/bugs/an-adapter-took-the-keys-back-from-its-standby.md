# An adapter took the keys back from its standby

## The problem

A model that tested release 0.7.0 found it on real processes. An adapter's disk was full, and its standby took over. Once the disk had room, the first raised the fences, and the standby stopped for good.

After an interrupted tenure, the adapter raised whatever fences stood.

## The fix

It now compares them with those of its own last tenure, and is superseded if one is higher.

## The test

`an_adapter_whose_disk_has_failed_does_not_take_the_keys_back_from_its_standby` in `crates/cli/tests/paying/adapter/new_keys.rs`. It was run with the program of 0.7.0, and failed there.

## What it costs, and what is left

An adapter that is just raising its fences, or has never paid, still competes with one that starts meanwhile. Either may win, and nothing is paid twice.
