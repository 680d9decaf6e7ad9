# A hold did not count against its account, and does not against jobs of a higher priority

**Found by** a tester, which is a model, on real processes, as two finds: 700 and 701.

**How it showed.** A user had 36,000 node-seconds on hold. Her account-mate's job, or her own at a higher admin priority, started before that of a user whom `tutti share` ranked first. The last release does the same.

**Cause.** A hold keeps its place in the queue, so that it can move. Like any entry it was counted only against what came after it.

**Fix.** Every hold below an account or user counts against each of their waiting entries of the same priority, as it already did against lower ones. Holds at the head of the line still count only those before them, or none would ever be first to the room that comes free.

**Tests.** `TestAHoldCountsAgainstItsAccountAndAFarBeginTimeDoesNot`. The slow ranking in `TestWalkMatchesASearchOfTheWholeTree` had the same mistake, and now follows the manual.

**Cost.** A hold that ranks behind an account-mate's job follows that job down the order, and so may move later.

**What failed.** The first fix counted holds against higher priorities too, which closed 701 and [made promises come and go without end](bug-860-hold-reorders-its-rivals.md). So 701 is open again, and
`TestKnownAHoldDoesNotCountAgainstJobsOfAHigherPriority` is expected to fail.
