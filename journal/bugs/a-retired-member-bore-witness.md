# A retired member bore witness to a bank's account

**Found by** a model that read the code.

**How it showed.** A payee's adapter took a message for an account that it had never listed, on the word of the payer and of a member that had retired but was still in the directory.

**Cause.** It counted the members of the witnesses' accounts, and an account keeps the number of a leaver. It also read that number without a proof, from the witness's own validator.

**Fix.** Only present members count, and the number is proved.

**Test.** `a_member_that_has_retired_is_no_witness` fails with the program from before. No test has a validator that lies about the number.

**Refused deliveries.** The same reader saw that all such questions shared one queue, in which each refused delivery could take two seconds. Each paying member now has a queue of its own.
We did not reproduce that delay on real processes, and `a_members_question_holds_up_only_its_own` tests only the queues.

**Cost.** Each question takes a proved read for the payer, and those for the witnesses must fit into its two seconds. As many questions can be under way as there are members.
