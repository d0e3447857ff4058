# A further client was sent to loopback for its own member's validator

**Found by** a model that followed the founding steps on separate hosts.

**How it showed.** The `network.toml` that the manual has a further client copy named 127.0.0.1.

**Cause.** One file served the validator's own machine, where the API listens on loopback at first, and as the copy for others.

**Fix.** `network.toml` keeps the public addresses. The loopback one goes into `local.toml`, which both clients read and nobody copies.

**Test.** `only_a_client_beside_its_validator_is_sent_to_loopback`, and Python's
`test_a_client_beside_its_validator_takes_the_local_address`.

**Cost.** One more file. A client of 0.5.0 does not read it.
