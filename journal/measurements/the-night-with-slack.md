# The night with slack

## The question

[The last runs](the-night-with-credit-and-stages.md) left the lines 70 to 100% full, and a few machines robbed of half their time. Since then the bytes between validators, the client's cost and the rules for laggards and backlogs have changed.
Each change was judged in a simulator whose rough machines were fitted to those runs, and the gains of an earlier simulator did not carry over. So we ask whether these do, on calm nights, among liars and through restarts, and where the slowest transfers wait now.
One machine cannot answer that, since it has neither the tunnels nor other tenants, and carries a fifth of the load. The cost of a piece depends on the number of validators, so it takes the night's own 49 and five clients.
