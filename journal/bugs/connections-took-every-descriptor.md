# Silent connections stopped a validator with few descriptors

**Found by** a model that ran a validator under a hard limit of 1,024 open files, and connected to its three ports without sending anything. Within 3 s storage could not create a file, and the validator exited.

**Cause.** Each port had a limit on connections, and nothing compared their sum with the limit on open files.

**Fix.** A start sets aside what storage and the links need, and shares the rest between the API and the HTTP port. It refuses to start if too little is left, and names the number.

**Not built.** Closing new connections whenever descriptors run short would let strangers keep peers and clients out.

**Cost.** Under a low limit the API serves fewer connections. The systemd unit's 8,192 leave the API all its connections.

**Test.** `silent_connections_leave_descriptors_for_the_data`.
