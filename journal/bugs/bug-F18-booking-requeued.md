# F18: booking requeued

**Found by** a model tester.

**How it showed.** A task on a second node could requeue a booking.

**Cause.** Only the share with the script was told that it was booked.

**Fix.** All shares are told.

**Test.** `TestABookingMayNotAskForItsRequeueOnAnotherNode`.
