# A partner's drift is found too late

A host keeps a start by its own clock. If its wall clocks go wrong, its site time slews by 1 ms a second, and after ten minutes the hold is 0.6 s from the home's T.
The home compares the two only when a report comes, and a hold that waits sends none until it is armed. It then rightly gives no go, and gives the attempt up.

In `TestPiecesStartTogetherThoughAHostsTimeMovesAfterThePromise`, a promise for 600 s is given up at 597.4. The next is for 623.4, and moves back to 600 once the old holds have gone.
The pieces start 8 ms apart, so promise 1 holds. On a busy site, another job could take the nodes in between.

Having the home release the hold as soon as a report shows the drift changed nothing, since no report comes sooner. The cure is likely for the home to move its holds
whenever the offset has changed by half the allowance since they were placed, as the [design](../partner-sites.md#two-clocks) had it.
