# A message never came once its payer had a new BIC and a new account

**Found by** a model that tried the fixes to release 0.7.0 on real processes.

**How it showed.** The payee had the money, and neither got the message nor listed it as missing.

**Cause.** A former account had a courier only while its BIC was listed.

**Fix.** The adapter remembers each BIC's address, and uses the listed adapter that has it.

**Test.** `a_message_comes_after_its_payer_has_got_another_bic_and_another_account`. It was seen to fail with the program from before the fix.

**Cost.** None.

**If the address changes too.** This was listed as open, but [a later fix](a-message-from-an-unknown-account-never-came.md) had cured it: the payee asks every listed adapter at the paying account's member.
`a_message_comes_after_its_payer_has_got_another_bic_account_and_address` passed without any further change.
