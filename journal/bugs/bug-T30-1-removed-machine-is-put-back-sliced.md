# T30-1: a machine that was removed under a job was put back sliced

**Found by.** A model tester, on the unchanged programs. The fix of F128 had opened the way.

**How it showed.** One restart removed a machine, and its job went on. The next put it back with two slices, in the same cluster or another, and a second job started in one.

**Cause.** The check on a change of slices looked only at nodes that were in use before the edit.

**Fix.** If an edit puts a machine back, the check takes its removed nodes too. The roster says how each was last sliced, so one that comes back as it was is not refused.

**Cost.** That edit needs an answer from the cluster that had the machine, as a move does.

**Test.** `TestAMachineThatWasRemovedUnderAJobIsNotPutBackSliced`.
