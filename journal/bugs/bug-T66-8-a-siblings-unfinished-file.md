# T66-8: a sibling's half-written file destroyed a good result

**Found by** a model tester, with no fault.

**How it showed.** Two jobs ran in one `dir` with one `stage_out`. The first to end took home the other's half-written file, over the only good copy. The other was then cancelled.

**Cause.** Whatever had changed since a job's baseline counted as that job's own.

**What cannot be known.** Let `a` and `b` both change while two jobs run, and let one job complete and the other be cancelled. The folder looks the same whichever wrote which.
A completed job's file must have its name at home, so both get their names. The tester's script wants the good bytes back under theirs, and still fails.

| Option | Against it |
| --- | --- |
| Leave doubtful files for the last job | A task would be `completed` with its result not home |
| Keep a task `running` until its siblings end | An `aftercorr` dependent would wait for the whole array |
| Trace which process writes | It takes root on every node, and partners and Slurm give none |
| Keep the old file beside the new | A dependent that reads `results/*` meanwhile would count both |
| **Keep it in a hidden folder, until the new one is surely whole** | It takes room at home, and its owner must look there |

**Fix.** The sender lists the results that no unfinished job can have written (`staging/writers.go`). The receiver keeps what any other replaces, and removes it when a later copy lists that file (`staging/shelves.go`). Nothing counts who is owed what, so a lost ledger only keeps more.

A cancelled job's baseline stays open for `tutti fetch`, and would have cast doubt on every later run. So each copy reports the open baselines, and the parent says which jobs have stopped. The far end then notes once what they left.

**A wrong guess.** A new file that began with the old one's bytes seemed to destroy nothing, which spares a shared log a copy for each task. The property test replaced `1` with `14` at its ninth seed. Only whole added lines count now.

**Test.** `TestARunningJobsUnfinishedFileDoesNotDestroyAGoodOne`, `TestAnArraysSecondRunLeavesOnlyItsOwnResults` and `TestAJobThatHadStoppedCastsNoDoubtOnALaterRun`. `TestNoVersionIsLost` now knows who wrote each version.

**Cost.** An array's second run has both runs' results at home until its last task ends, and one copy of a common file for each task that rewrites it. Each such file costs a rename and a sync more. Every copy lists the open baselines, and the first after a cancel makes two tries.

**Left.** The unfinished file still takes the good one's name, so the row stays among the known issues, with its expected failure.
