# Q47: reservations, windows, signals and batches of keys at their limits

**Found by** a tester, which is a model. It saw each once. [The benchmark of every call](../every-call.md) then showed each at will, and has the figures.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 240 recurring reservations gave 26 elections | Each change laid 512 distant slots of each, and copied the plan for each | They share 8,192, with at least 32 each. The plan is copied only for one that has jobs | `TestManyRecurringReservationsShareABoundedNumberOfSlots` |
| A window over 7,770 promises gave an election | Each hold without room looked through all the others, and only shifts were counted | Looks count too. A hold that would not fit even alone seeks no shift | `TestLookingThroughManyHoldsUsesUpTheShifts` |
| Signals to an array kept others waiting 6 s | One batch saved every task | It is a chore of the array, for the tasks that had begun by then | `TestASignalToALargeArrayGoesInSlicesAndOnceToEachTaskThatWasRunning` |
| 44% of four large batches were refused as unavailable | All their keys had to be looked for within 20 s | The 20 s count from the last answer | `TestALargeBatchOfKeysIsRefusedOnlyIfTheOtherSchedulersAreSilent` |

**A wrong guess.** We took the window's cost to be that of giving up its holds. That was a tenth of it.

**Cost.** With over 16 recurring reservations on a cluster, distant slots count as one sooner. So a far-off estimate may be later, and F168, in which backfill passes a wide job that far out, can come after 32 slots and not 512.
We tried keeping 512 each, with only the copies removed: a batch still took over 1 s, and 3 of 5 promised starts were missed. Bookings still find the gaps.
With thousands of promises on a cluster, a drain tries fewer shifts before it gives one up: about 66 looks among 8,000. That widens E80. A signal to a large array waits for the array's earlier changes.

**Still open.** A drain or a window gives up all its promises in one batch, at about 20 µs each. The loads `Drain` and `Maintain` are marked as expected to fail for that.
The election under copies that filled the parent's link was not traced.
