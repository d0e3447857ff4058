# A flood had its connection's other calls refused

`a_flood_is_refused_only_on_its_own_connection_and_for_its_own_kind` failed now and then on a loaded machine. With eight copies on two
processors it failed in 11 of 24 runs, always with "too much is open, half sent or unread on this connection".

Each kind of read had its own quota of turns, but the room for bytes knew only connections. When the client was slow to read its replies of 5,000 accounts, they took
over half of the free room, and every call on that connection was refused, a look-up of one id and a payment too.

The room now counts a connection's bytes by sort of call, and serves a sort that holds under 64 KiB. A separate half of the free room for each sort
would have been simpler, but one connection could then take three quarters of the room in place of a third. The hard limit is unchanged. The test is unchanged too, and passed 24 of 24 such runs.
