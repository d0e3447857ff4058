# Sharing the gateway's places and time

**The problem.** [One bank took all connections](../bugs/one-institution-took-all-connections.md), and [one kind of call took the payers' thread](../bugs/unapproved-decisions-stopped-all-payments.md).
Places had no owner, and calls were counted, however long they took. The options below were weighed by reasoning, and only the chosen ones were built.

## Places

- *By certificate,* as streams were. Fifty institutions of one sponsor have 200 certificates, and a validator among 49 has 146 places.
- *Half for all members, and half for all institutions.* One institution could then take 73 places from the members.
- *By backer, then its own clients against its institutions, then by certificate.* This was chosen. A member's own clients get the odd place, so a sponsor
  can always withdraw a certificate, and the overseer keeps its share as any member does.

Any member can post or list another's certificate. A connection therefore counts for whichever of its backers holds the fewest places.

## Time

- *All other calls on the readers' thread.* That has a low priority and carries the feeds, and named payments wait for reads.
- *Making a caller wait until its time is paid for,* as peers do. It would slow an audit on an idle validator, and a call that sleeps may hold a thread's place.
- *A thread of normal priority for calls, which a caller beyond its ration leaves for the readers' thread.* This was chosen. Its jobs also queue behind
  others'. Nothing is refused, and no thread idles while there is work. Calls are charged the thread's own time, so a crowded machine demotes nobody.

**What failed.** The first build closed a connection that had 10,000 cancelled calls waiting in its socket. On one thread, a connection and its calls
had taken turns. On two, the connection ran ahead and overdrew its room. It now stops reading while 32 of its calls have yet to start.

**Cost.** One more thread. A read crosses between threads twice more, unless its connection only reads. TLS handshakes and the sockets of connections that
read little still run on the payers' thread.
