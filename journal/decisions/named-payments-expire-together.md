# Named payments expire together

After a recovery, payments without a name [shared one question](../checks/testing-overload-and-dealing.md#expired-payments-after-a-recovery) to the witnesses. A named one could not,
since another id may have paid its name. Each needed `expired` signed in calls of its own, and `pay` then read its name in further calls.

All small questions about names now share their requests, whoever asks. A named payment is `expired` once the witnesses say that no block holds its id, and that its
place under the name is still open. Any other goes on by itself, and gets its receipt or its conflict.

The test counts the reads at the busiest validator, for 1,000 payments with a name each.

| Change | Reads |
|---|---|
| Shared requests | 996 |
| The payments ask only on a common beat of 100 ms | 979 |
| A first burst is spaced too | At most 100 |

The beat was a wrong guess at the cause. Requests are spaced by the round trip of the last answer, and before any answer they were not spaced at all. A client that had never asked the
witnesses before thus sent a request for every two payments until the first answer came, which takes longest on a busy machine. That also concerned payments without a name.
The beat stays for a client whose last round trip was very short, but its gain is not measured.

The drill `small/banking-snapshots` then kept every promise in one run, with the seed that had failed and with twelve busy loops on its four cores from the recovery on.
