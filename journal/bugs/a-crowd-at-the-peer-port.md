# Silent connections kept links down after an outage

**Found by** a model that opened 600 silent connections a second to each peer port. After an outage of 4 s, the links took 23 to 27 s to come back.

**Cause.** A full lobby slowed accepting to about 200 a second, to give honest handshakes time. The kernel's backlog then filled, and dropped the peers' attempts with the strangers'.

**Fix.** The lobby knows where each peer was last reached or heard from. Connections from anywhere else make room first, and only pushing out one that may be a peer's slows the door. In the same
run the links were back within a second.

**Not built.** Closing silent connections first would be beaten by one byte.

**Cost.** A peer at an address that is not known yet has about 64 ms for its handshake among 1,000 strangers a second from many addresses, where it had 320. It becomes known as soon as this validator dials it.

**Test.** `strangers_from_any_number_of_addresses_neither_push_a_peer_out_nor_slow_the_door`.
