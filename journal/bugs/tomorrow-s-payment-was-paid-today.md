# Tomorrow's payment was paid today

A model that tested release 0.7.0 on real processes found this. From 10:00 UTC, a payment dated tomorrow was paid, even with the zone `Z`.

## The cause

Every bank was taken to be 14 hours ahead of UTC.

## The fix

A date begins in its own zone. One without a zone has begun once it has in the zone of `CreDtTm` or in that of the adapter's machine.

## The test

`iso::tests::a_date_begins_in_its_own_zone` in the adapter's crate shows it. It was seen to fail with one of the new rules taken out.

## What it costs, and what is left

A bank east of UTC that names no zone but `Z`, on a machine set to UTC, gets `DT01` in its first hours of the day until it sets `TZ`.
