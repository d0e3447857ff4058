# An acknowledgement accepted the opposite payment

**Found by** a model that tried to break an earlier fix on real processes.

**How it showed.** One caller served two banks that had used the same `TxId`. One bank's pacs.002 for a pacs.009 accepted its own pacs.008, which the payee then rejected in vain. Release 0.7.0 did not do this.

**Cause.** An answer may copy both agents from its payment. The first mend preferred a hold whose agents are in the proper order, but a pacs.009 has no hold to prefer.

**Fix.** Copied agents count only if the caller does not also own the payer's account.

**Test.** `scripts/known-issues/mended/iso_acknowledgement_accepts_the_opposite_payment.py`, whose steps failed before the fix.

**Cost.** A caller that serves both banks must give the agents in their proper order.
