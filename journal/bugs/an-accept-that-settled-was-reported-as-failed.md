# An accept that settled was reported as failed

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** A pacs.002 that met a stall got no status, which the manual defines as failed. The money then moved.

**Cause.** Every problem of an answer was written as a refusal.

**Fix.** Any problem but a refusal gets `PDNG`.

**Test.** `an_answer_whose_result_is_unknown_is_pending` in `paying/adapter/verdicts.rs`.
