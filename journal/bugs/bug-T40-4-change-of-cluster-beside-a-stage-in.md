# T40-4: a job changed to an alternative, and ran there beside its own stage-in

**Found by.** A model tester, on the unchanged programs, with no fault.

**How it showed.** The other cluster came free while the job was staging in. It changed over and completed within a second. The old command was in its grace, and its trap then removed the result.

**Cause.** A swap releases the part that it leaves within the same attempt, and only an earlier attempt can be waited for.

**Fix.** A promised workflow does not swap away from a part that has a stage-in. The parent cannot tell whether one has begun, since a child begins it with no further order.

**Not chosen.** Judging by the part's lead would keep early swaps, but a new leader has no quote for it, and leads change. Waiting for the dropped part would need a mark that is not by attempt.

**Cost.** Such a workflow keeps its promised start though an alternative could start sooner, even before its stage-in has begun.

**Test.** `TestAJobDoesNotChangeToAnAlternativeBesideItsOwnStageIn`. Its first version passed without the fix: with no stage-in of its own, the alternative was never changed to.
