# F196: a daily slot began early when the clocks skipped its hour

**Found by.** A model tester, at 1eb30806.

**How it showed.** 02:30 became 01:30, west of Greenwich.

**Cause.** `AddDate` leaves such a time undefined.

**Fix.** Slots use the function that times on the command line do.

**Test.** `TestASlotInTheHourThatTheClocksSkipBeginsAfterIt`.
