# A script that completed within 5 s of a preemption's notice ran again

**Found by** a tester, which is a model, on real Slurm, in reading [the fix](bug-881-finished-within-the-grace-runs-again.md) that left it.

**Cause.** We took nearness in time for proof that the script had lost tasks.

**Fix.** That part is undone. After a notice only a failure counts as a loss, so an exit with 0 stands, as in Slurm and in the last release.

**Turned down.** A shorter time makes the wrong guess rarer, and no less wrong. We found nothing that says whether a job had a step at the notice, without Slurm's accounting.

**Test.** `TestBridgeRunsAgainAPieceThatIsPreemptedWithSomeGrace`, "it finishes in its own", which now ends at once.

**Since then** Slurm's [highest status of the steps](bug-742-preemption-with-grace.md) has turned out to say it in most cases.
