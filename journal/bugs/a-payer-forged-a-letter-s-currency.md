# A payer forged a letter's currency

A model that tested release 0.7.0 on real processes found this. A payer wrote `xml:Ccy="JPY" Ccy="EUR"` and paid yen. The payee's letter
showed as many euros, and its answer for euros was confirmed.

## The cause

The parser gave the first attribute of that local name, while the stored copy kept only the one without a prefix. An answer's currency was
not read.

## The fix

A `Ccy` with a prefix is refused. The payee also decodes the text that it is about to store, if that differs from the one that has come. An
answer's currency must be the hold's.

## The test

`iso::tests::a_faulty_message_gets_its_reason_code` in the adapter's crate shows it. It was seen to fail with one of the new rules taken
out.
