# `scancel -M` refused a hetjob under the cluster that `sbatch` had printed

**Found by** a tester, which is a model, on real processes, in reading new fixes.

**How it showed.** `sbatch --parsable` gave `1000;basalt`, and `scancel -M basalt 1000` said that this was only a piece.

**Cause.** [Our fix](bug-077-scancel-ends-jobs-not-named.md) made `-M` apply to ids, and applied it to each piece.

**Fix.** With an id, any of a workflow's clusters stands for all of it. An id that is on none of the clusters is left alone, with a warning.

**Test.** `TestAnIDUnderOneOfItsClustersIsTheWholeWorkflow`.
