# An array with a choice and a large script stalled its clusters

**Found by** a tester (a model), on real processes.

**How it showed.** 400 tasks for either of two clusters had a script of 1 MB. After 80 s two had completed, and the clusters answered nobody for up to 30 s.

**Cause.** Each hold carries its scripts into the child's log. 256 tasks could be in a round at once, whatever their size, and the next began as soon as a child had
answered, which it does without waiting for its disk. The test shows 200 MB sent with nothing saved. That holds then missed their starts and were made again is inferred.

**Fix.** A task takes one more of the 256 slots for each 16 KiB of scripts. One that takes several keeps them until its clusters have saved its holds.

**Test.** `TestFewLargeScriptsAreOnTheirWayAtOnce`. With the fix, the tester's script had 365 tasks done after 25 s, and another user's workflows took at most 1.5 s.

**Cost.** Ensembles with over 16 KiB of scripts are promised fewer at a time.

**What was dropped.** Applying an ensemble's limit of 64 MiB to such arrays would have refused `sbatch -M a,b` with 20,000 tasks and an ordinary environment.
