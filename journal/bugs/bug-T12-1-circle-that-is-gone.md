# T12-1: the fix for F134 saw circles that were gone, and timed out on a large array (T12-2)

**Found by.** A model tester who read the fix.

**How it showed.** A task whose `aftercorr` had been cleared, or which had been cancelled, still closed a circle. With 10,000 tasks that followed all but one of another array's, `tutti after` gave up after 10 s.

**Cause.** 5f91a3bb had the client work out from specs what each task waits for. A spec cannot tell a cleared list from one that was never changed. It also made calls for each task, unless a shortcut applied.

**Fix.** `Details` now gives the dependencies that a job still has, as its scheduler holds them. The walk asks for a whole level in one call, and the guessing and the shortcut are gone.

**Test.** `TestNoCircleIsSeenThroughWhatATaskNoLongerWaitsFor`.
