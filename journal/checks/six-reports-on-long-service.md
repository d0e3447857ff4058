# Six reports on long service

Testers had left six reports about archives, members and keys. We tried to reproduce each before release 0.7.0.

| Report | What we found | What we did |
|---|---|---|
| A stall strands `member now --admit`. | Any failure after the motion did, because a second run asked for a second member of that name. An earlier fix had only waited longer. | A second run now finds the admitted member in the roster, and writes its folder. The test cuts the first run short with a file in the folder's place. |
| An archiver accepts an empty archive at its start. | True. Only a running process remembers the last entry that it saw. | It is a known issue. The fix is to store that entry's number and place beside the data, but the release's stored formats were closed. |
| A new machine trusts replaced founding keys. | True. It copied a second chain that was made with the genesis's keys. | It is a known issue. Validators would have to read a checkpoint. |
| Over eight unreadable commits stop the mender. | Mended for gaps, but true where the asker's own log is damaged. | It is a known issue. Damage has no known end, so without a limit a liar could name places through the whole log. |
| Liars may answer `GetAncestry`. | The client refuses a forged ancestry, and gets the block from another source. | We added a test. The drills' liars still answer this call truly. |
| Certificates cannot be renewed after a recovery. | They can. But a recovery that accepts loss undoes a renewal since the backup. With all four renewed, a member's client then reached only its own validator. | The manual now says to post the record again, which mended it in a trial. No test covers this. |

**Decoders.** Stencils, `Entrusted`, membership motions, posted addresses and joint proofs of accounts already had tests that damage their bytes. We added the four other motions and the roster.
The roster had many encodings, since Borsh takes a map's keys in any order, and twice. That gave no false answer, because its digest is of the decoded value. It is refused now.
A departure of a member whose number is beyond the limit also made `Roster::frozen_at` panic. Such a roster no longer decodes.
