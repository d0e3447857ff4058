# The night with credit and stages

## The question

Credit, the new client, the executor's pipeline, the new path for data and the rules for changing leaders were each judged in the simulator or on one shared machine.
That machine carries about a fifth of the night among 19 validators, whose processors, disk and clock are common. The faults that [the last table](where-the-nights-time-goes.md) showed were slow machines, full tunnels and the busy members' queues, and none of those appears there.
So we ask what these changes give together at full size beside 0.8.0, on calm and troubled nights, and where the time goes now. That takes the night's own 49 validators and five clients.
