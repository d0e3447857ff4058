# A `conflict` that came too soon

> Superseded by [The upgrade to version 3, and the import of old names](../decisions/upgrade-to-version-3.md).

**Found by** a model that read the clients.

**How it showed.** Release 0.3.0 paid a name twice, with other amounts, and three of four validators later pruned the second use. Its rerun got `conflict`, after which a payer
takes a new name and pays again. The known issue spoke of a silent holder. On real processes, the command and Python said `conflict` even with the holder up.

**Cause.** Two paths. A submission waited only briefly for validators that had not refused it. And the look-up before sending, which the command's jobs use too, took the first f + 1 equal answers.

**Fix.** An old use by another job stands only once every validator has signed that it knows none by this one. One validator's claim to such a use counts with its receipt.
A name that f + 1 call new, and any name on a network that left version 1 in its first week, still gets `conflict` at once.

**Tests.** `a_conflict_over_a_name_of_version_1_waits_for_one_that_may_hold_its_receipt` in both clients, `test_an_old_name_is_a_conflict_only_once_every_validator_lacks_a_use_with_these_contents`,
and a test in each that a new name waits for nobody.

**Cost.** One validator that is down, or lies, keeps a true `conflict` over an old name from being said. The answer is then "unknown" or "not now", and nothing is sent.
