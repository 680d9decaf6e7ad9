# An old note swallowed an `sbatch` that was meant as a new job

**Found by** a tester, which is a model, on real processes, in reading new fixes.

**How it showed.** A nightly command lost its answer once. The next night it exited with 0 and the old job's id, and ran nothing.

**Cause.** [Our fix](bug-007-second-sbatch-after-a-lost-answer.md) let notes last for ever, and took a warning to be enough. Nobody reads a nightly command's warnings.

**Fix.** If the note is over an hour old and its job has ended, the command fails once, names that job and drops the note. It cannot know which was meant, so it neither makes a job nor claims one.

**Test.** `TestSbatchTakesTheLastReleasesNoteAndIsNotSwallowedByAnOldOne`.
