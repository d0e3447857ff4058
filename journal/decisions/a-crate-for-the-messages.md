# A crate for the messages

The adapter's files formed one circle around `Adapter`. Reading and checking ISO 20022 needs none of it, so that is now the crate `iso20022`, with amounts, tags and the writer of pacs.002.

Its errors were the obstacle. The adapter's `Problem` converts from those of the client and of SQLite, and becomes an HTTP answer, so moving it along would have made the parser depend on all three.
The crate has a small `Fault` instead, which the adapter converts. Methods of a message that need the directory stay in the adapter, as extension traits.

The writers of camt.053 and camt.054 stay too, since they take the client's rows. `books`, `paying` and `iso` still share one `Adapter`. `scripts/check-layers.sh` only keeps the lower two from using the faces, and the databases and the server from using any of them.
