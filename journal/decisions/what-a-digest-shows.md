# What a message's digest shows

Four faults had one cause: the adapter read more into a line's digest and mark than they hold.

## Another salt

A line whose digest differed from a message's counted as another payment. After a change of `salt_file`, the repeat of a settled payment
therefore got `AM05`, and a bank that believes that pays again.

- **Refusing a new salt at the start** does not help a standby or a new database, and strands a bank that has lost its salt.
- **Keeping old secrets in the database** would put them into every backup.
- **Chosen:** the outbox keeps each message's own salt, which its payee has anyway. And every rejection passes one place, which needs proof that
  each line under the key is another message's. That is a visible difference such as the amount, a mark under this adapter's salt, or a copy
  that differs. Without proof the answer is `PDNG`. A mark under another salt passes for this one's once in 2^48 times.

## The group header

The digest left the header's terms out, and the mark has only 24 bits for them. From version 5 on, the digest of a message without a UETR
covers them. The version is the switch because adapters of 0.8.0 compute the old digest, and nothing else tells a payer that they are gone.
One that is left [cannot take over](a-guarded-fence-shuts-out-old-adapters.md).
A bit in the mark says which digest a line has, since a line can be signed before the activation and included after it.

For a line from before version 5, the mark still decides. Answering `PDNG` there would remove the last chance of 1 in 16 million. But every
standby would then leave every such pacs.008 open for good, and could never deliver a lost pacs.009, so it was not done.

A line of 0.7.0 has no mark, and the adapter's own copy may be of a try that did not pay. That copy now neither confirms a repeat nor is
delivered. Only the payee's letter confirms. The payment stays in the payee's list of missing messages, and a pacs.028 gives its status.

## Names

The first plan was to erase the payer's copy of a pacs.008 when its hold ends. But nobody ever asks for that copy, and erasing from SQLite's log
is unreliable. So the payer never stores more than a summary of ids, banks and hashes. A standby fetched the whole text to check it against the
digest. The new digest is one of the summary, so that is all it gets. For an earlier pacs.008 it gets nothing, and an enquiry that needs the
message has no status there. Copies that 0.8.0 has stored go after their six days.
