# One lost answer ended a chain of jobs

**Found by** a tester, which is a model, in reading new fixes. Each job ended with `sbatch chain.sh`. One such command lost its answer, though it made the next job. That job's own command took the note, printed its own id and exited with 0.

**Cause.** A command's digest leaves out the variables of the job that it runs in, so that a retry matches after a requeue. The note went by that digest alone.

**Fix.** A note also goes by the enclosing job's id, which a requeue keeps.

**What stays.** Outside a job, an equal command that comes while the first one's job is still queued or running gets that job and a warning, however late. It cannot be told from a repeat, and a repeat must make no second job.
That is what the manual promises of an equal command after a lost answer, so it is not a known issue.

**Test.** `TestAJobDoesNotTakeTheNoteOfTheJobThatSubmittedIt`.

**Settled** by [giving no success to a key in doubt](../keys-in-doubt.md).
