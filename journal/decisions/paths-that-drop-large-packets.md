# Paths that drop large packets

## The problem

When a path between two sites silently dropped packets of over 1,420 bytes, four validators stopped at 2,000 transfers/s and stayed stopped.
A link took its datagram size once, from TCP's segment size. Its calls of that size were lost, so it went by TCP, whose full packets were lost too.
Each new link did the same.

## Datagrams

| Option | Verdict |
|---|---|
| Always 1,200 bytes | Not built. Every piece would take two datagrams, and loopback would send 27 times as many. |
| Probes with an answer of their own | Not built. It finds a size, but needs a second mechanism to notice a fall. |
| Each receipt names the largest datagram since the last | Chosen. It costs two bytes in a receipt. Every datagram is then a probe, and a link that loses nothing sends no others. |

Probes are left out of the measured loss, or each search would turn parity on. The search never goes above TCP's segment size, because a tunnel that
lowers that size may fragment what is larger. So a link that was made on a small interface does not grow with that interface until it is made anew.

## TCP

| Option | Verdict |
|---|---|
| `net.ipv4.tcp_mtu_probing` | It is a setting of the machine, which a validator cannot rely on. |
| `TCP_MAXSEG` | It acts only before connecting, on both directions, and only a new link could undo it. The API's listener uses it, since it cures clients in any language. |
| Cutting writes with `MSG_EOR` | Chosen for links. The sender alone decides, and can change its mind at any time. It costs a system call for each packet, on a narrow path only. |

Nothing can shrink a packet that the kernel already holds, so a stuck connection is made anew.

## Results

Four validators in namespaces took 2,000 transfers/s, and the path changed under that load. Each row is one run of a development build on a busy machine.

| The path begins to drop | Seconds with no transfer | Datagrams after 20 s |
|---|---|---|
| Over 1,280, with a round trip of 80 ms | 0 | 1,252 |
| Over 1,280, towards two validators only | 0 | 1,252 and 1,460 |
| Over 576 | 0 | 548 |
| Over 1,500, between interfaces of 9,000 | 0 | 1,472 |
| Over 1,300 of TCP alone, while a validator catches up | 0 | 1,460 |
| Over 1,420, and all UDP at the same moment | 3, twice | None |

The last case stalls twice because the first stall looks like a cut, which is not held against the path.

On clean loopback, old and new ran alternately, three times each:

| Example | Before | After |
|---|---|---|
| `lanes quiet`, median µs | 96, 61, 129 | 80, 81, 82 |
| `lanes bulk`, median µs | 179, 146, 181 | 167, 152, 147 |
| `bursts` of batches at 40 MB/s, median ms | 2.9, 2.2, 2.8 | 2.3, 2.4, 2.3 |

The differences are within that machine's noise.

## What failed

- A probe and the small call behind it left in one system call. When the interface's own MTU fell, the kernel refused both, and two links stayed on TCP. Probes now leave alone.
- A link that was made while UDP had no route never opened its socket again. The new script found that, and links now try every 2 s.
- `waiting_for_a_processor_is_not_taken_for_congestion` failed, with 579 ms against its limit of 575. Over 200 seeds, the old code and the new each exceeded that limit 16 times,
  so the probes had only moved the dice. Resending a segment as soon as later ones show its loss brought that to 8 seeds, and the worst from 809 ms to 698.
  The test is unchanged and passes, but any change to the order of packets has about a 4% chance of failing it.
