# One outdated address

## The problem

Release 0.6.0 asked 33 addresses about recoveries for every read. [Proofs of freshness](freshness-is-a-proof.md) replaced that by 33 signatures, which one
validator gathers. We took the two to be equally strong, and they are not. Addresses move to new machines in a recovery, but keys are copied. If a whole quorum
of old machines runs on, one outdated line in `network.toml` showed a new client an undone payment, and could send it new payments too. A second reader found
this in a test that had been changed to stop two of the old machines.

## The options

| Option | Why not, or at what cost |
|---|---|
| State it as a limit, since 17 keys sign two chains | Nobody lies here. A data centre that is cut off and taken for lost is just the case in which members recover, and 0.6.0 got it right. |
| Replace every key in a recovery | A client that has only the genesis still believes the old keys. |
| Sign the API's address in each attestation | A validator does not know the address by which a client reaches it, behind a proxy or a translation. |
| Ask 33 addresses for every read again | That held reads to 1,000 a second. |
| **Ask every address once, beside the client's first read** | A command opens a connection to each validator, as it did under 0.6.0. Later reads cost nothing more. |

The look waits for as many replies as a proof needs signers. If fewer come, it holds the first answer back for one second and no longer, because a client
behind a firewall may be able to reach only its own validator. That is weaker than 0.6.0, which gave such a client no answer at all.

## What is left

A client that hears only old machines, or that was talking to one before the recovery, goes on with their chain. Nothing that it receives differs from a
network without a recovery. The recovery's checkpoint tells it.
