# Many lines with one tag hung an adapter

## The problem

A model that tested release 0.7.0 found it on real processes. Another member placed 300,000 holds under one UETR. Each of the bank's enquiries about it took a thread for minutes, until no request was answered.

All lines of a tag were loaded at once on a thread of the runtime, and were then compared with each other.

## The fix

The index is read in pages, and off the runtime's threads after the first. The resolver stops as soon as it knows that there are several. `/v1/tags` refuses beyond 10,000 lines, which the feed has.

## The test

`the_resolver_reads_on_to_its_answer_and_no_further` in `crates/adapter/src/books/tests.rs`. It failed with the fix taken out.

## What it costs, and what is left

A question that none of the lines fits still reads them all, in constant memory.
