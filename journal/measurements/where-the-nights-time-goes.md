# Where the night's time goes

## The question

Before any speed work, we want to know where a transfer's wait goes at full size: in which phase, on which machines, and whether those
machines compute, send, write or wait. One machine of 32 cores carries about a tenth of the night among 49 validators, and all of them
then share its processors, disk and clock. So it can show neither the spread between machines nor the slowest ones. The smallest set
that answers the question is the night's own: 49 validators and five clients, with eight cores each.
