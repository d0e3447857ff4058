# Changes without a restart

**The problem.** A member that moved its validator or admitted a client made every other member edit a file and restart.
The lower-numbered validator of a pair always dialled, with a list that it read once.

## Finding a validator that has moved

| Option | Cost | |
|---|---|---|
| Addresses on the chain | A new order, and a validator with only the genesis still needs a list | Not built |
| Read `peers` again | Every member still edits a file before the links return | Built, as the lasting record |
| Both ends dial | Two links may come up at once | Built |

With both ends dialling, a move needs nothing from the others. If each end simply kept the newest link, two that crossed
could each close the one that the other kept. So the higher-numbered end waits a second, and its link never replaces one that
is up. The same rule keeps a clone from taking the original's link at lower-numbered peers.

It also makes a clone visible. A hello names its process, and a peer whose link to one process stays up for 8 s while another
keeps dialling has seen two. A restart looks the same for at most the 3 s in which a dead link is closed.

**What it costs.** A validator that moves to another *port* gets no copies by UDP from a peer until that peer restarts.

## When to read files again

A signal would need every operator, and every tool that renews certificates, to send one. The validator instead reads its
files twice a second, and takes a change that reads the same twice, so that it does not shut clients out over a half-written list.

## Name servers

The look-up had been inside the 1.5 s limit on connecting, so a resolver that takes 5 s gave no link in 45 s. A longer limit would
have slowed every redial instead. Now only the first dial waits for the resolver. With the system's resolver, a silent first name
server and names that had only IPv6 or only IPv4 addresses, four validators were ready after 7 s, in one run on one machine.

## Cancelled calls

Raising the HTTP/2 library's limit of 20 cancelled calls was not enough. The library reads all that waits in a socket before
any call runs, so 10,000 cancelled calls overdrew the connections' room instead: 3,259 open calls held 19.7 MB of 12.6. Making
the socket say "pending" once did not help either, since the library polls it again after each call that it accepts. A connection
now reads 8 KiB in each turn of its task.
