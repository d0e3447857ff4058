# Slow XML froze the adapter

A model that tested release 0.7.0 on real processes found this. Messages with many comments in their header, or with thousands of prefixes,
took a thread of the runtime for seconds each. A few of them stopped every caller.

## The cause

Each transaction searched the whole header, each name searched all prefixes, and all of it ran on the runtime's threads.

## The fix

The header is read once, a bank's name has at most 35 characters, and at most 128 prefixes are in force at once. The parser of the tree has
no such limit, so a streaming pass checks it first. Messages over 16 KiB are decoded on a quarter of the processors, and deliveries have a
quarter of their own.

## The test

`iso::tests::a_faulty_message_gets_its_reason_code` in the adapter's crate shows it. It was seen to fail with one of the new rules taken
out. No test times the decoder.

## What it costs, and what is left

One caller's long messages still delay the long messages of other callers.
