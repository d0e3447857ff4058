# A check of the client's new core

**Result.** One wrong answer was found and fixed: `pay` could say that nothing was sent while a payment could still settle. Of two untraced failures, one was a race in its test, and the other is the allocator's slack, which stays a known issue.

This is a model's check of the code at `76ab734b`. The model wrote none of that code.

## `Unavailable` after a payment had left

A payment that never leaves now ends as `Unavailable`. Every path of one submission keeps track of that rightly. But `pay` can sign twice.
If one liar says `expired` and no receipt comes for 30 s, it signs anew under the same name. If that second signing then waited in the client's queue until its timeout, the call ended as `Unavailable`,
although the first was open for up to 30 s more. A payer who believed it could have paid in another way. The call now ends as `Unknown`, and `a_payment_whose_first_signing_may_settle_is_unknown_although_its_second_never_leaves` failed before the fix.

## A block that only a stopped validator has

The adapter's test once got a true repeat where it expected `history_missing`. It had three validators prune a block and then stop pruning, and killed the fourth only afterwards.
Validators that do not prune fetch their gaps back. On a real network, all three had the block again 4 s after their restart, so on a slow machine the adapter was right.
The fourth now stays down from the moment at which the others stop pruning. The test's assertions are unchanged.

## Unread replies

`unread_replies_stay_in_their_room` once saw 68 MiB of growth, against a limit of three times a room of 21 MiB. It closes its 300 connections as soon as the room is half full, which comes later on a busy machine.
These runs keep them open for 1.5 to 7 s. The counted bytes stayed between 18 and 22 MiB in all of them.

| Build | Peak growth, MiB |
|---|---|
| Release 0.8.0 | 44 to 62 |
| This code | 48 to 70 |
| This code, if a long reply first waits for free room, unless its connection has few calls | 50 to 63 |
| This code, if the allocator gives free pages back at once | 37 to 42 |

So the count is right, and the rest is memory that the allocator keeps while replies take the place of closed connections. Waiting for room was the wrong guess, and was dropped.
Giving pages back at once [stalls a busy validator](../measurements/the-nights-roofline.md). Doing so only after the room has closed connections is untried. [It has since been mended](../bugs/unread-replies-outgrew-their-room.md).

## What held

- The bound on liars' delay counts from a payment's arrival at an honest validator, and the client does not change it. No promise bounds the wait at a liar. By reading, that is up to 6 s and a patience of up to 3 s, for each liar that the client is led to.
- The two changed tests of submissions are as strict as before, and the one of copies is stricter. Two deleted tests showed that reads give way to payments. That no longer happens, which is a known issue with its own script.
- In Python, a call that is cancelled before it starts sends nothing, and a forked child gets the same signed bytes as its parent. Both now have tests.
