# Witnesses through one validator

## The problem

Refusals, names' states, old balances and digests of movements take the signed word of 17 validators. A new validator admits only its own member's
clients. Those had to give `--validator N`, and so trust it, or wait until 16 other members had admitted them.

## Options

| Option | Verdict |
|---|---|
| The validator calls its peers' client APIs, as an observer does | About 30 lines, but those APIs listen on loopback by default, and admit no other member. It fails in just the case that needs it. |
| One call that gathers 17 equal answers | The validator would need the client's rules for comparing answers, choosing witnesses and giving up. |
| The validator carries one question to one peer, over their link | Chosen. The client's race stays as it is, at the price of 17 calls on one connection. |

## The ration

A peer can invent questions, and one for an old balance can cost a million times as much as another. Counting questions would not do. So the
time of each read is measured, and the peer's next question waits until that is paid for. Sixteen liars get half of one thread between them,
after a burst of a second each.

A question can have 256 KiB and an answer over 512 KiB, which is about as much as a link's whole queue. Both travel in pieces of 32 KiB, of which at most two
are on their way to one peer. So a long answer takes a round trip for each piece.

## What it costs

- About 440 lines, and one message on the wire.
- Each peer is sure of about 70 KiB for what is being carried. Liars can hold the room that longer messages borrow, and a client that reaches only
  one validator then cannot hear long answers, such as the results of a job of millions of lines. Its pages of old balances are cut to fit.
- A client learns that it needs a carrier only when a direct call has failed. Behind a firewall that drops packets, its first such question waits 5 s.

It was tested among four validators on one machine, and not timed on a wide area network.
