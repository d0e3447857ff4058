# The payer's adapter keeps the names of a pacs.008

**Found by** a model that compared the fixes to release 0.7.0 with its manual.

**How it shows.** The manual of 0.7.0 said that names and IBANs go only to the payee's adapter. The payer's adapter now keeps each pacs.008 for six days, and its standbys fetch it from the payee. They reach no third bank and no validator.

**Cause.** The copy shows [whose payment a line is](../decisions/what-identifies-an-iso-payment.md), and gives the ids that the chain lacks.

**Why it stays.** We weighed a copy without names. A standby checks a fetched copy against the line's digest, which covers the whole transaction and cannot change beside adapters of 0.7.0. So a standby would have to believe the payee, who would gain by a false copy.
The first adapter could keep less, but its copy must then be known as its own in every place that checks a digest, and a fault there pays twice.

**Test.** `the_names_of_an_instant_payment_stay_only_at_the_payees_adapter` in the `paying` tests is an expected failure.
