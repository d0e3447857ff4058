# A customer's line blocked a bank's payment

**Found by** a model that tried the adapter's fixes on real processes.

**How it shows.** Any account of the member pays one cent with a bank's UETR and some digest. The bank's message then gets `PDNG` for five days.

**Cause.** The [new rule](../decisions/what-identifies-an-iso-payment.md) took every line with a digest for some bank's message.

**Fix.** A line may be a bank's only if it has a message under the adapter's salt, an account from a directory, or one of the adapter's keys and a fence. While the payee's adapter is silent, it may have such a message. A fence alone was considered, but a customer can sign one too.

**Test.** `a_customers_line_uses_no_key_of_a_bank`, which also copies the digest of one of the bank's messages.

**Cost.** A bank's line passes for a customer's if it has no [mark](a-line-did-not-show-its-group-header.md), and the adapter never had its account in a directory, lacks that account's key, and gets no copy from the payee. An amended message then pays again, as under 0.7.0. `an_amended_message_of_0_7_0_pays_nothing_although_the_old_account_has_gone_to_a_customer` is expected to fail.
