# An adapter's status asks the network

## The problem

`/v1/status` gave the result of checks in the background. It said 200 for ten seconds after a cut, in a stall that no validator knew of, and while payments that its own fast clock had dated would wait.
Three expected failures showed that.

## The options

| Option | Verdict |
|---|---|
| Go by the validators' flags | They do not know of every stall, and [took paying adapters out of service](../bugs/a-paying-adapter-said-that-nothing-commits.md). |
| A trial order from each adapter every few seconds | No network would be idle again. Each order takes a signature from a device, and adapters cannot share one. |
| An empty block on a timer | Adapters share it, but it is made even if nobody wants to know. |
| A check for each question, with an empty block if none has come for five seconds | Built first. It said 200 in a stall's first five seconds, which no proof demands. |
| An empty block at once for each check | Anybody could make an idle network store about 15 blocks a second. |
| Each question waits for a new block, and asks for an empty one once the newest is a second old | Chosen. |

A question waits for a check that begins after it. That proves a fence and the newest block, and then waits for a further block, which must be late enough to hold a payment that this machine has dated.
If none comes, the adapter asks for one, as a statement does to close its period. That uses no key and no name. The validators' flags play no part any more.

We had rejected asking the network, since anybody may ask for the status. All questions now share one check at a time, with 50 ms between checks.

## The first seconds of a cut

Take two runs that are the same up to the last message which the adapter receives before it answers. In one the network goes on, and in the other it is cut off or stalls just after sending that message.
The adapter gives the same answer in both, and it must be 200 in the first. So some 200 is wrong, whatever is checked.

Only that moment is left, for a cut and for a stall alike.

A model that did not write this has checked it. The argument holds, but only for the time after the last message. It did not cover the five seconds that the first version allowed a stall, so those were removed.

## What it costs

A status takes until the next block. On an idle network that is up to a second, or two behind another question, and it is six if the validators do not answer.
An idle network commits an empty block for each question, but at most about 86,000 a day, however many adapters it has. The first version made at most 17,000.

An empty block does not show a fault that stops only submissions. A payment that waits for 20 seconds still ends the adapter's tenure, and the status is then 503.

## The tests

`crates/cli/tests/paying/adapter/status.rs` and `scripts/known-issues/mended/idle_adapter_says_200_while_its_clock_waits.py` have the former expected failures, and the count of empty blocks.
