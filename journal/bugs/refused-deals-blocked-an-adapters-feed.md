# Refused deals blocked an adapter's feed

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** One customer joined 600 deals, each with 1,023 parties that did not exist. Its member's `/v1/feed` then gave no answer, and with more such
lines one request took 2.8 GiB.

**Cause.** A page looked up every account that its lines named, each by a read from the network, and an account that is missing is not remembered.
A page also ended only by its number of lines.

**Fix.** Only the accounts on which a line has an effect are looked up. Those exist, and a refused join concerns its actor alone. `/v1/tags` shares that code.
A page of the index also ends with the block in which it passes 2 MiB.

**Test.** `scripts/known-issues/mended/refused_deals_block_an_adapters_feed.py`.
