# A client's own parts outlived a loss

> Superseded by [Names that count lines](../decisions/names-that-count-lines.md).

**Found by** a model that tested [the rule for parts](one-list-cut-in-two-ways.md).

**How it showed.** An accepted loss undid a program's part 0, and `submit` paid the whole list again in its own cut. The program, idle meanwhile, sent part 1. The payee got 3,000 of 2,000, with either library.

**Cause.** A client that had receipts for all earlier parts asked nobody, and so heard of the recovery only with the next receipt.

**Fix.** Before a part above 0 goes, the client asks the witnesses which recoveries there are, and looks again if there is news. The part is signed by then, so a later loss makes its id late.
A client that trusts one validator asks that one. In a series only the first part asks, since each other follows a receipt of the same call.

**Weighed.** Asking for the name's use instead takes fewer witnesses, and an honest one among them may have missed the recovery.

**Tests.** `an_idle_client_trusts_its_receipts_for_parts_only_if_a_recovery_has_kept_them`, in Rust and in Python.

**Cost.** A round trip to the witnesses for each later part that is sent by itself, which calls that run at once share. It rests on a loss making earlier ids late, so it shares the known issues of that.
