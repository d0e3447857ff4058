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
| A check for each question, with an empty block if none is recent | Chosen. |

A question waits for a check that begins after it. That proves a fence and the newest block. The block must be at most five seconds old by the monotonic clock, and late enough to hold a payment that this machine has dated.
Otherwise the adapter asks for such a block, as a statement does to close its period. That uses no key and no name. While its member's validator is silent or reports trouble, only a block that it has asked for in the last second counts.
A first version counted any block of the last second, and the test's stall began sooner than that.

We had rejected asking the network, since anybody may ask for the status. All questions now share one check at a time, with 50 ms between checks.

## The first seconds of a cut

Take two runs that are the same up to the last message which the adapter receives before it answers. In one the network goes on, and in the other it is cut off or stalls just after sending that message.
The adapter gives the same answer in both, and it must be 200 in the first. So some 200 is wrong, whatever is checked.

For a cut, only that moment is left. For a stall in which validators still prove their newest block, five seconds are left. They are a choice: each second less takes more empty blocks, and none would take a block for each question.

## What it costs

A status takes a round trip to the validators, and up to six seconds if they do not answer. A polled, idle network commits about 17,000 empty blocks a day, however many adapters it has. An adapter whose validator is down makes up to one a second.

An empty block does not show a fault that stops only submissions. A payment that waits for 20 seconds still ends the adapter's tenure, and the status is then 503.

## The tests

`crates/cli/tests/paying/adapter/status.rs` and `scripts/known-issues/mended/idle_adapter_says_200_while_its_clock_waits.py` have the former expected failures, and the count of empty blocks.
