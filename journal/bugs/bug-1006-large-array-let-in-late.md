# A lower job took the cluster while a large array was being let in

**Found by** a tester, which is a model, on real processes. The last release has it too.

**How it showed.** An array of priority 5 waited for a preparing job. With 256 tasks it started on the freed nodes. With 257 a job of priority 0 did, and the array waited a day.

**Cause.** A larger array joins the queue in slices, from the next batch on, and the pass came first. So it did between slices, and past the 1,000 dependents that one batch takes.

**Fix.** A cluster runs no pass while it is letting in jobs whose dependencies have been met, for up to 1 s at a time. At first it also waited while the lobby went through dependents that were in already, which an older test showed.
Those now count for a sixteenth of a job in a batch.

**Tests.** `TestNoLowerJobPassesDependentsWhileTheyAreLetIn` and `TestPassesWaitForDependentsOnlySoLong`.

**Cost.** Other starts and quotes on that cluster wait meanwhile. If the dependents take over 1 s, as behind a stalled disk or other large arrays' changes, the rest can still be passed (`TestKnownDependentsThatAreSlowToBeLetInArePassed` is expected to fail).

**Since then.** Passes now wait for all the dependents: see [whole changes](../whole-changes.md).
