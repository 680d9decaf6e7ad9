# E112: a very large inventory closed a partner's link

**Found by** a review of the journal and the manual, by a model.

**Cause.** An inventory was one message, which may weigh 16 MiB. That is about 39,000 running guests of one piece with no script.

**Fix.** It goes in instalments of 1 MiB, eight in a second, and later news waits behind them. Without the pauses, the home's meter would shun the host. A home keeps 256 MiB of them for one partner, which is about half a million guests.

**Test.** `TestALinkOpensWithAnInventoryOfAnySize`.
