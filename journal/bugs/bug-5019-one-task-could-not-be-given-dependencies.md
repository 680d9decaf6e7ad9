# 5019: one task of a waiting array could not be given new dependencies

**Found by.** A developer, in asking why a model tester's script for circles could no longer set itself up.

**How it showed.** `tutti after --to afterok:J 17001_4` was refused while the array waited. The release accepts it, and its manual promises it.

**Cause.** Our own fix of F132. The release kept the array's dependencies in force beside the new ones, and we refused the change in place of making it whole. That removed a feature to be rid of its bug.

**Fix.** Such a task is *detached*: the array's dependencies neither keep it out nor cancel it, and no circle is traced through them. It still obeys the throttle, and a cancel of the array. New dependencies for the array take it back, unless it may have started.

The mark is a field of its own. `Asked` would have served for new data, but a task that the release changed waits for both lists, and would have started early after an upgrade.

**Cost.** A waiting array's tasks are now scanned, in slices, for one to let in.

**What it broke.** Four of the explorer's tests, which we had not run, since the audit still made a task wait for both lists. And restores, as [5020](bug-5020-restore-opens-an-array.md).

**Tests.** Those in `scenarios/detached_test.go`. They were not run without the fix, whose refusal the old test had asserted.
