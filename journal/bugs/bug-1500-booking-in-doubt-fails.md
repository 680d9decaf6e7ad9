# A booking that had run and exited with 0 was said to have missed its start

**Found by** two testers, which are models, on real processes, as 1500 and 1520. It is a regression from [holding a `no_requeue` job in doubt](bug-1461-no-requeue-fails-in-doubt.md). The last release lets it complete.

**How it showed.** A booking's second machine was cut off for longer than the node timeout, and its script exited with 0. It was requeued, held and failed in one instant, and stayed failed when the machine returned.

**Cause.** A booking has `no_requeue`, and so had never been requeued after a run. Any that was waiting past its start had therefore missed it. That fix made the first untrue, and we did not look for what rested on it.

**Fix.** A held booking does not lapse, so word of the machine ends it as it does any such job. Its owner may release it, which fails it, and its reason says so. Refusing that, like every other change to a booking, would have broken scripts that release whatever is held in doubt.

The same line gave a booking whose launch had failed the reason that its clusters had not agreed a start. It now gives that of the failed try.

**Tests.** `TestABookingThatMayHaveCompletedWaitsForWordOfThat` and `TestABookingThatCouldNotBeLaunchedSaysWhy`.
