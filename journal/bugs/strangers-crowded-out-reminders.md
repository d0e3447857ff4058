# Strangers crowded out reminders

A model that read the documents of release 0.7.0 listed this. Anybody could fill the queue of an adapter's reminders, so that a payee's
own never had their turn.

## The cause

All reminders shared one queue, and each cost a read of a block from the validators.

## The fix

Addresses take turns, and each may have a key waiting only once. A reminder reads no block unless the payee demands a receipt.

## The test

The test in `crates/adapter/src/iso/turns.rs` checks the order of service. It was seen to fail with one queue for all addresses.

## What it costs, and what is left

A stranger that shares the payee's address, as behind a proxy, and that names thousands of real payments, can still delay the payee's
reminders.
