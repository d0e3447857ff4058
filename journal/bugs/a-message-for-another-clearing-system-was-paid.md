# A message for another clearing system was paid

A reader of the manual, a model, noted that 0.9.0 paid a message whose `ClrSys` named Fedwire or TARGET. A bank that also sends it there pays twice. A tester added that the first version of pacs.008 got past the rule on `CtgyPurp`, since it has no `Cd`.

The adapter knew `ClrSys` as an element, and never read it. The network has no code in ISO's list, so the terms now refuse any `Cd`, and any `Prtry` but the name in the genesis.

It costs a step in the upgrade: a bank that reuses another system's messages must drop that element or change it. A message that has been paid keeps its status.

Tests: `only_a_clearing_pays` and `a_code_stops_a_payment_in_the_header_as_in_the_transaction`, in `iso20022/src/terms_tests.rs`.
