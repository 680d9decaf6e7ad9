# T30-4: `release --restored` ran a completed job again beside its dependent on another scheduler

**Found by.** A model tester, on the unchanged programs.

**How it showed.** A job of cluster a completed after the backup, and its dependent began on b. After `restore --group a` and the release, the first ran again. So did a restored parent's workflow.

**Cause.** A restored scheduler learned of such ends only from the dependents that it adopted itself.

**Fix.** Each of its leaders that begins with a held job asks the others for the dependencies that their live jobs no longer wait for, and sets those jobs apart by the same rule. It asks as each session opens, and every 2 s until all have answered. Nothing new is saved.

**Left as it is.** The release does not wait for a scheduler that is away, since one dead cluster would then keep every job of a sound one held. Nor does a dependent that has finished count, here or on the job's own scheduler. In both cases the job is held like any other, and the manual has the admin settle those that have finished before the release.

**Test.** `TestARestoredJobIsSetApartIfAnotherSchedulerRunsItsDependent`.
