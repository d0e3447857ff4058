# Reaching peers whose keys have changed

**Problem.** Links admit only the keys of the current epoch. A validator with an empty disk knows only the genesis, so
once its peers have replaced their keys it would refuse the very peers that could bring it up to date.

**Options**, weighed on paper.

1. Admit old keys too. That keeps a leaked key useful, and does not help the laggard, which lacks the *new* ones.
2. Admit unknown keys to a restricted link that carries only history. That is a second kind of link in the transport and
   the engine, open to any stranger.
3. Have the peer prove its key during the handshake, with the handoffs since the laggard's epoch.

**Choice.** The third. Handoffs already prove epochs to clients, the engine sees nothing new, and a frame always comes
from a member.

**Cost.** The transport keeps its own chain of epochs, which may be ahead of the engine's. A stranger can make it check
one bad certificate for each handshake. A laggard still accepts a replaced key until it learns of the replacement.
