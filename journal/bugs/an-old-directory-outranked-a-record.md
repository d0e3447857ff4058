# An old directory outranked a record

A tester, a model, found this in 0.9.0. An adapter's file gave a clearing id to one bank, and the chain had since given it to another. Once the first was enrolled too, payments to that id went to it.

An enrolled bank kept the file's clearing ids beside its record's, and the later bank won. Its names now come from the record alone, and the file's count only as history. Every name of an open record is taken from the file's banks, also while that record is disputed. Payments to it then wait.

It costs a payment to a clearing id that only the file has for an enrolled bank. That now gets `RC01`, as it always did at an adapter without the file.

Test: `the_names_of_an_open_record_outrank_the_file`, in `iso/directory/tests.rs`.
