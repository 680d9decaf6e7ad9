# F75: `srun --jobid` gave its caller's variables to others

**Found by.** A model tester, at 1eb30806.

**How it showed.** A token in an admin's shell could be read from `/proc` by the owner of the job that they looked into, even with `--export=NONE`. A user's went to a partner site.

**Cause.** The outer `srun` sent its whole environment, and left `--export` to the one in the job. It never asked whose job that was.

**Fix.** A request has named and unnamed variables. The answer that grants a visit says who owns the job, and the one place that starts a visitor's command adds the unnamed ones only for the caller's own job at their own site. Looking the job up beforehand was the first idea, but a job with alternatives can move to a partner between the two calls. The same split mends F108, since variables that stand for options count as named, and only those that describe a run are dropped.

**Test.** `TestAnAdminsStepInAUsersJobHasOnlyTheVariablesThatItNames` and `TestAStepAtAPartnerHasOnlyTheVariablesThatItNames`.
