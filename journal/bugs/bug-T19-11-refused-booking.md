# T19-11: a booking that was refused cost a workflow its promise

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** The workflow was told that a higher job had taken its nodes, though none started sooner.

**Cause.** The booking reserved the first room after its begin time, which it could never take. That pushed a higher job onto the hold.

**Fix.** It is told of that room, and reserves nothing.

**Test.** `TestABookingThatIsRefusedBreaksNoPromise`.
