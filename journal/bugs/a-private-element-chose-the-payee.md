# A private element chose the payee

A tester, a model, found this after 0.9.0. The manual invites a bank to put its own data into a namespace of its own. A private `IntrmyAgt1` then decided who was paid, since the decoder finds elements by their local names, while the check for unknown ones passed over other namespaces.

Skipping such elements would change the summaries of paid messages, and so their digests. A list of the names that the decoder reads would go stale, and would refuse names that it ignores.
So a message with private elements is decoded a second time without them, and a payment or an answer that then reads otherwise is refused. Other messages cost one more walk over their elements.

Test: `a_private_element_decides_nothing`, in `iso20022/src/terms_tests.rs`.
