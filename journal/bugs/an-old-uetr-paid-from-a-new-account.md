# An old UETR paid again from a new account

**Found by** a model that tried the adapter's fixes on real processes.

**How it shows.** A bank gets a new account, and months later sends an old UETR with today's date in the transaction. It is paid again.

**Cause.** The rule for other messages under a key saw no retired lines, and let a line of unknown origin lapse after five days. Only a `TxId` may lapse.

**Fix.** Under a UETR, the retired lines of all the member's accounts go through [the same rule](../decisions/what-identifies-an-iso-payment.md), for payments and for enquiries, and none lapses.

**Test.** `an_old_uetr_pays_nothing_from_a_new_account` failed before the fix.

**Cost.** Each payment with a UETR makes one more query. A second bank at the member gets `PDNG` for an old UETR of the first once no adapter has its message, unless that payment came to it.
