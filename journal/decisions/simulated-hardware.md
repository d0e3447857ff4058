# Lines and processors for the simulator

## The problem

Real validators committed half as much under overload as at their capacity, and a flood shut light clients out. The simulator
could show neither. Bytes and work were free, it never gave the engine `Input::Deliveries`, and its own copy of the door
ignored the engine's room.

## Choices

- **The door became a crate.** Depending on `gateway` would have put gRPC and TLS into every build of the planted bugs. The door
  takes the time as an argument, and owns the 24 MiB allowance, which is the cause of the shut-out. So a mend shows in both users.
  The intake's loop around it, about 20 lines, still stands twice.
- **The transport is modelled, and not run.** Its scheduler reads the real clock, and an event for each packet would be
  slow. The model shares the lanes, the limit on a peer's queue and the life of unreliable frames with it, through `types::link`.
- **The processor is shared as a fluid**, among the consensus thread, the intake, the ledger and the verifiers. One queue for a whole
  machine would have held votes behind signature checks, which Linux does not do.
- **A crowd's payment is signed only if it gets into a batch.** So a flood of 400,000 a second costs little.

Without hardware nothing changed. Of 143 scenarios that print a trace, 141 printed the same lines as before. The other two are
recoveries under load, whose payers had changed.

## The costs

| Cost | Value | Source |
|---|---|---|
| A submission's signature | 9 µs | A profile of a real follower |
| A submission, and each transfer | 2.6 µs, 0.6 µs | The ledger, the index and the log in that profile, for single and bulk payments |
| A turn, a packet, a vote's signature | 30 µs, 6 µs, 20 µs | Estimates |
| A byte, at each end | 10 ns | Fitted. Two real runs among 49, with and without the showing of late batches, imply 30 ns for both ends with their packets. |

The first guess for a byte was 3 ns. It gave the right capacity on 0.2 cores, but overload then cost almost nothing: 6,343 to 8,295 a second.
The example's 0.22 cores were chosen to keep the capacity with dearer bytes.

## Against real processes

The real figures are of 49 validators that shared ten cores, on `wan5.toml`. Each simulated figure is one seed.

| | Real | Simulated |
|---|---|---|
| Median wait at 4,500 a second | 240 ms | 170 ms |
| Committed near capacity | 7,267 to 7,461 | 7,218 of 7,500 |
| Committed under overload | 3,588 to 3,802 | 4,831, then 6,133, then 7,717, in spans of 10 s |
| Bytes for each transfer then | 872 to 1,337 | 473 to 585 |
| View changes in 20 s | 3 to 12 | 5 |
| Median wait after 8 s of overload | 14 s, 22 to 32 s later | 8.5 s, 10 to 20 s later; 1.8 s in the next 10 s |

So the simulated fault is milder than the real one.

## Is it the same fault?

A throwaway build neither showed late batches nor sent manifests, and gave the door ten times the allowance. The four
expected failures on overload and floods then met their limits. The rush has 16 validators of 0.1 cores, which carry 3,000 a second.

| | As released | Patched |
|---|---|---|
| Committed at 21,000 offered | 2,762 | 3,619 |
| Bytes for each transfer, before and during | 274, 518 | 248, 218 |
| Median wait 10 s afterwards | 4.2 s | 0.54 s |
| A light client's payments refused in a flood | 74% (real: 75%) | None (real: none) |

**Among 49 the check failed.** Real processes rose to 8,245 a second once they showed no late batches. The simulated ones changed
view over 30 times in 10 s, and committed nothing. With manifests left in, they committed 5,030 and then 4,208. With bytes at 3 ns,
the fully patched build gave 7,193 and then 8,335, with no change of view.

The likely cause is the scaling. Each new leader is sent all its peers' backlogs, which are as large as on real machines, and reads
them on a fifth of a core. The real leader could take a whole core while the others idled. That is not confirmed. It is a
warning all the same: once batches are not shown, a slow leader can drown in what a change of view sends it.
