# Four weaknesses that had no test

[A check](../checks/lies-against-covers-bundles-and-patience.md) had found these by reading. Each now has a test, which failed at first. Two are fixed.

| Weakness | What the test showed | Outcome |
|---|---|---|
| Liars have an author make a plan at each tick. | The plans cost under 200 KB a second. But a validator kept only eight, so **nobody could use a piece that was over 0.4 s late.** Noisy machines change plans too. | Fixed. It keeps the plans of a piece's whole lifetime. |
| Followers of 0.8.0 give a leader the time for one request, and a new leader asks in three stages. | Beside such a follower, the leader asked one holder first. | Fixed. While any peer speaks wire version 8, it asks more holders than can lie at once. |
| A busy liar fills the table of holds at one validator. | That validator could not read an honest parcel. | Open. Room for each author would cut the honest ones' part, which the night fills. |
| Five liars with a batch each look like a rush. | The head start fell from 400 KB to nothing. | Open. The first moment of a true rush looks the same. |

We did not limit how often plans change, since a liar could then use up the allowance and keep a dead relay in place.

Asking at once brings back [the leader's 17 copies](../decisions/room-for-parcels.md) until the last validator is upgraded. Release 0.8.0 has them too.
The test counts the leader's requests in the simulator, and does not run the real 0.8.0. The collision of six bytes has no test of its own.

## Two tests that had been made looser

- **A late dealer's pieces.** The first form allowed each relay 10,000 bytes, and had been eased twice. It was right: a relay still sent a piece of the reserve that it owed, although its circle had long had enough. It no longer does, and the first form is back.
- **The beggars' budget** had skipped 100 parcels in place of 10, since only two menders answer for a parcel and so savings last longer. It now bounds those 100 too.
