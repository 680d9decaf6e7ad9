# An `sbatch` that was repeated across an upgrade made a second job

**Found by** a tester, which is a model, on real processes, in reading new fixes.

**How it showed.** The old command lost its answer and promised that a repeat was safe. The new one made another job.

**Cause.** [Our fix](bug-007-second-sbatch-after-a-lost-answer.md) files notes under other names, and did not read the old ones.

**Fix.** A note of the last release that is under an hour old is filed anew. It is found by a digest of the spec, so not if the two releases read the command differently, as with a user's own `SLURM_*` variable.

**Test.** `TestSbatchTakesTheLastReleasesNoteAndIsNotSwallowedByAnOldOne`.

**Settled** by [giving no success to a key in doubt](../keys-in-doubt.md).
