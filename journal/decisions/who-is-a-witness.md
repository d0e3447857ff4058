# Who is a witness

**The problem.** Clients believed an answer without a proof once 17 *addresses* gave it. With every row of `network.toml`
naming validator 0, `audit` said that 4 validators agreed, and one validator's `expired` was believed. A member that issues a
certificate for another member's address gets the same effect on purpose.

| Option | Stops a wrong address | Stops a liar that sits before the true validator | Cost of a successful payment |
|---|---|---|---|
| Read the validator's number from `GetStatus` | Yes | No | None |
| Sign a challenge once for each connection | Yes | No: it passes the challenge on, and then lies | None |
| Bind that signature to the TLS session | Yes | Yes, but `grpcio` does not expose the session, and loopback has none | None |
| Sign every refusal on the stream | Yes | Yes | None, but junk makes a validator sign, and the stream must remember each submission's hash |
| **One call that signs the answer to any other** | Yes | Yes | None |

Only the last was built; the others were ruled out on paper. It signs the exact bytes of the question and of the answer, so no
two Protocol Buffers libraries need to encode alike, and a new call takes one line. A final refusal costs one more attempt than
before, since the first comes unsigned on the stream. The signature has a purpose of its own, so it can never pass for a vote and
needs no guard.

**What it leaves.** A validator whose key has been replaced is no witness until it restarts with the new key. A client that
hears from no honest validator does not learn of that replacement, so a retired key counts among the 16 until the client starts from a
later checkpoint. `status` checks only the number that a validator states, because it must show a validator whose key is not listed.
