# A queued array kept every workflow off idle nodes

**Found by** a tester, which was a model, on real Slurm. An array of 100 tasks waited for the only GPU node. A workflow for idle CPU nodes stayed "behind 66 jobs in Slurm", and would have for a day and a half.

**Cause.** A part had its turn only once every higher job had a plan. Slurm shows one plan for a whole array, and the bridge guesses only 64 more.

**Fix.** A higher job without a plan now keeps only what it could come to need: the kinds of node that its array's first task has, from the start that Slurm shows. The part has its turn if it
has room beside that. A job of which nothing is known still keeps everything, so the limit of `bf_max_job_test` stays.

Guessing more tasks would only have moved the limit, and each guess costs a walk over all nodes.

**Test.** `TestJobsWithoutAPlanKeepOnlyTheNodesThatTheyMayNeed`.
