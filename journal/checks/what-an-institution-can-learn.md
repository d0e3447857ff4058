# What an institution can learn

A model that wrote none of it read the private API, the feed and the adapter's use of them, and then tried them with only an institution's certificate.
No reply held a stranger's amount, tag, reference or balance. But three replies held a *hash* against which a guess can be tested, which a search for planted bytes cannot find.

## Found and fixed

- **A payee could guess the rest of a list.** A list goes out as one submission for each key. If that has a single line, its receipt shows the whole submission, whose name has an unsalted hash of the whole list.
  `GetLine` now refuses that receipt to anybody but its sender. The payee still has its proved row, but no file for `verify`. Salting the hash was no option, since the same list must give the same hash at every rerun.
- **A read of no accounts showed the state's summary.** Such a read asks for a header, and was passed on as it was. The field `balances_only`, which came on the same day, added a proof with the root of every table. The reply now names the fields that it keeps.
- **A withheld receipt looked like a payment in doubt.** The client said that it could still settle. It is now a refusal, and 403 at the adapter.
- **A refused certificate came with harmful advice.** The error told the bank to have its certificate added to `clients.pem`, which would show it everything.
- **`status` told a bank that no validator answers**, since it could not parse the shortened reply. It now says that it is for members.

The first three were seen to fail in a test before their fixes, and the other two in a trial.

## Found and left

- **An expired hold can be guessed** by a payee of another line of its submission. The hold's id follows from the submission's, and a release has no signature to salt its leaf. The test finds payee and amount among 10,000 guesses.
  It was a known issue until [releases got a salt](../decisions/a-salt-for-each-release.md).
- The HTTP port counts refused lines by cause, and needs no certificate. The manual now says to keep it from institutions.
- By reading: a bank that knows every entry of a block knows the salts of its rows, and so can tell which institution holds the other account. A list that pays from a bank's account shows that bank the list's hash. The manual says both.

## Tried without a finding

On a founded network of four with TLS, two banks followed the manual, and one read through an observer. They paid in ISO 20022, and the overseer stopped and restored each.
They went on with a sponsor's validator killed. After the observer and both adapters had lost their disks, five repeats moved nothing, and the payee's feed had each credit once, including one from while it was down.
The manual lacked the adapter's certificate, which plain `openssl req -x509` gets wrong, and trusting the observer. It has both now.

A new test has a loss undo a record's opening, and reopens it with a further account. A running adapter and a stopped one both learn that account's past, and pay none of its keys again.

Only reading covered joint answers, vouched reads and a restart from deltas. Joint answers hold only the stream's own submissions, and an institution's client does not use vouched reads. Each block's rows are checked against its header, whatever state their source has.
