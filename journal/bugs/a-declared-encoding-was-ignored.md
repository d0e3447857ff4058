# A declared encoding was ignored

A model that tested release 0.7.0 on real processes found this. A message in ISO-8859-1 whose bytes happened to be UTF-8 reached the payee
with another text.

## The cause

The declaration was never read.

## The fix

Any declared encoding but Unicode's is refused, unless the message is all ASCII.

## The test

`iso::tests::a_faulty_message_gets_its_reason_code` in the adapter's crate shows it. It was seen to fail with one of the new rules taken
out.
