# Q5: a job completed with its results on another disk, behind a moved link, or nowhere

**Found by** a model tester.

**How it showed.** There were four ways. A far alternative ran, and results went to the first cluster's folder of the same name. The link `current` was moved after the submission. A restored parent called a job that it had lost completed. By reading, a job whose saved scripts could not be read had no copies to make, and so completed.

**Cause.** The home end was worked out at each copy, from the chosen pieces and from a path with links in it. A cluster's word of a lost job did not say that results were owed. An empty list of copies counted as success.

**Fix.** The home's cluster and real folder are [fixed at submission](../a-jobs-two-ends.md). A part says whether its workflow has results, and a lost one that has is `failed`. Scripts that cannot be read are a trouble like any other.

**Test.** `TestAJobsHomeIsFixedAtItsSubmission`, `TestResultsComeToTheFolderOfSubmissionWithItsUmask`, `TestALostJobIsNotCompletedWithoutItsResults` and `TestAJobWhoseScriptsCannotBeReadHasNoResultsHome`.

**Cost.** A staged job's scripts now see the folder's real path, as under Slurm, so the nodes must know it by that path. A lost job is `failed` even if its results had come.
