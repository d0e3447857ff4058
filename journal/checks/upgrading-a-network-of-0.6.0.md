# Upgrading a network of 0.6.0

A model followed [the manual's steps](../../docs/operations/older-data.md#from-060-or-earlier) once, with the real binaries of 0.6.0 and 0.7.0. The network had four validators
as processes on four shared cores. Under 0.6.0 it paid a named transfer, a file, and 12,390 transfers of `bench`.

| Step | Result |
|---|---|
| Stop all validators, and start the new release on their folders | All four answered `/readyz` 373 ms after the signal to stop. |
| Run the transfer and the file again under their names | Both showed their first results. The transfer's payee had the same balance as before the stop. |
| Verify a receipt of 0.6.0 | It was valid. |
| Pay under a new name, place a hold, and send 7,548 more transfers | All succeeded. |
| Pay with the command of 0.6.0 | It reported a false answer, as the manual warns, and paid nothing. |
| Audit from the genesis | All 1,490 blocks were valid, and the four validators agreed. |
| Start 0.6.0 on an upgraded folder | It refused the folder, with exit status 2. |

No step had to be changed. This network kept its whole history and had no TLS. The import of names by a motion, which a pruned network needs, is covered only by the tests on stored networks.

## A stored network of 0.7.0

Earlier releases got their stored networks only when the next release was written. This time `0.7.0-settling.tar.xz` was made with the release, so that a test notices at once
if a change can no longer open its holds, deals, currencies, fences or changes of members.
