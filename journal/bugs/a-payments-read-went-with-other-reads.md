# Named payments depended on observers and on other look-ups

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** A dead observer stopped a library's named payments. Beside a flood of its own look-ups, they took seconds.

**Cause.** [The read of claims](single-payments-ignored-claims.md) went where all reads go, and shared their requests.

**Fix.** That read goes straight to the validators, in requests of its own. That alone left a median of 1.6 s under the flood. It fell to 28 ms together with changes to the validators, which give proofs of freshness a quota of their own.

**Test.** `a_named_payment_needs_no_observer`, and `a_named_payment_waits_for_none_of_its_clients_look_ups`, whose look-ups never get an answer. Each was seen to fail with the fix taken out.

**Cost.** Validators answer that read even for a client that otherwise reads only through observers.
