# A validator that moved to another port stayed without UDP

**Found by** a model that moved a validator as the manual describes, and told its peers afterwards.

**Cause.** A link takes the peer's port from `peers` once, when it comes up, and a change of `peers` closed no link.

**Fix.** A link that is without UDP is made anew when the peer's port in `peers` is no longer the one that it took.

**Cost.** That link is down for a moment.

**Test.** `the_link_to_a_peer_that_has_moved_gets_udp_once_its_new_port_is_known`.
