# Saying "nothing was sent" when any validator may lie

**Problem.** Exit status 3 tells a script that the payment cannot settle. The obvious source for it is a validator's `busy`
or `behind`. But a validator that has seen a signed submission can say so and have it ordered anyway.

**Options**, weighed on paper.

1. Believe the refusal. One liar then makes a script pay twice.
2. Believe it from 17. That shows that one honest validator dropped its copy, and nothing about the other 16.
3. Wait for the id to expire. True, but it takes a minute and needs a working network.
4. Ask for a validator's status first, and send only if it claims a quorum. After that, no refusal counts as unsent.

**Choice.** The fourth. A liar can only turn a 3 into a 4, which is safe. The same call catches a wrong genesis and a wrong
clock before anything is signed.

**Cost.** One more round trip for each command. A network that is `busy` for the whole timeout, or that loses its quorum
just after the question, gives status 4 although most likely nothing settled.
