# Light streams shut out costly orders

A tester, a model, found this on the day that [submissions got a cost](../decisions/a-cost-for-each-submission.md). One customer kept a short list under way on each of 400 streams. Transfers took 1 to 3 s, but `institution post`, which withdraws a certificate, took 12 s or timed out. Release 0.9.0 took 1 to 4 s.

The door serves light streams first, and they may overdraw the window. An order of 300 bytes had been light, and its cost of up to a whole batch made it heavy. The room then never grew to that cost.

Letting every lone order pass as light would have let one member's orders take the room that is kept for transfers. Serving all streams by age would have put the order behind the whole flood. So the oldest lone order now has a turn every 400 ms. While it does not fit, only streams that want under 2 KiB are served, which takes the others about one batch's time.

Test: `a_costly_order_gets_its_turn_among_light_streams_and_holds_no_single_transfer_up`, in the door's `admission_queue/tests.rs`.
