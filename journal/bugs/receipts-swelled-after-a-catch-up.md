# Receipts swelled after a catch-up

**Found by** a model that checked its record of clients' requests against release 0.7.0.

**How it showed.** A receipt of under 2 KB had hundreds of kilobytes when it was fetched from a validator that had been down at the time. Statements grew likewise.

**Cause.** A laggard got up to 64 KiB of proposals with one certificate, and stored them as one commit. A receipt holds every header from its block to the certificate.

**Fix.** Wire version 8 has a request for *waypoints*, which are the certificates of every fourth proposal. A commit of over 12 fetched proposals waits for them. The laggard asks up to three peers, and those that fell short are asked last next time.
A waypoint is taken only for a proposal that is final already, so it can shorten a commit and do nothing else.

**Weighed.** Sending the certificates with the stretch would overrun both the allowance for signature checks and the room for waiting certificates. A laggard that asks gets only what it has room for. Proofs by ancestry would fail `verify` of 0.7.0.

**Tests.** `a_laggard_keeps_a_certificate_for_every_few_blocks_whatever_its_near_peer_sends`, and the script `receipt_swells_after_a_catch_up.py`. The liar of two older tests now withholds waypoints too, since one of them needs a long commit.

**Cost.** A laggard checks and stores a quarter as many certificates as a voter, and takes a round trip for each 256 proposals while their batches come. Commits stay long if they were stored so, or if no peer that is asked
has wire version 8 and answers in time.
