# A superseded adapter rejected what its successor paid

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** A standby with a newer directory was promoted, and signed a pacs.009. Within a second the first adapter answered its repeat with `RJCT RC01`, in 17 of 18 tries.

**Cause.** A refusal trusted the tenure in memory.

**Fix.** Every refusal of a message goes through [one verdict](../decisions/one-verdict-says-that-nothing-was-paid.md), which proves the fence first.

**Test.** `an_adapter_that_has_not_noticed_its_successor_rejects_nothing` in `paying/adapter/verdicts.rs`. Its first form paused the adapter, and passed without the fix, since the pause let the adapter's own look come first.
