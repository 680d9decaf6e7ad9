# T77-2: an abandoned copy put old inputs over a running job's results

**Found by** a model tester.

**How it showed.** A node was drained while it copied a job's inputs. The job started, rewrote its 60 files and completed. Between 22 and all of them were still the old inputs at home.

**Cause.** A cluster picked the machine afresh for each repeat of an order, so a drain or a resume moved the copy. The first machine was told nothing. It had both ends, which confirmed each other's files until its lease ended 15 s later.

**Fix.** A copy keeps its machine while that is in touch. That alone would leave a machine that is cut off from its scheduler. So the try that completes the inputs also leaves a mark in the ledger, and every try looks for that between judging a file and naming it.

**Not chosen.** The parent could wait out the old lease after each move. It is not told of moves, and every change of leader would cost staged jobs 15 s.

**Test.** `TestAnAbandonedTryAtInputsLeavesARunningJobsFilesAlone`. The tester's script passes.

**Cost.** An empty file for each job, and one look for each batch of files. A new leader no longer hashes inputs that have arrived. A script that removes the ledger in its first 15 s removes the mark too.
