# A refused submission could still make its job

**Found by** a model, in earlier work, which left it as a limit in the API's manual.

**How it showed.** A try had no answer. Its repeat was refused for `max_jobs`, with "nothing was submitted". Then room came free, the first try
arrived, and the job ran.

**Cause.** A scheduler cannot tell a late try from a new one with the same key, and a new one must succeed. Only the sender knows that a try is
unanswered. The Go client knew within one call, but `tutti submit` forgot when it exited, and a batch forgot for all refusals but one kind.

**Fix.** `tutti submit` keeps a note of each try until it has an answer, as `sbatch` does, also if it is killed. With such a note, a refusal
for room or quota, or an outage, exits with 6. A batch keeps the doubt for each job.

**Turned down.** The scheduler could remember each refusal, and turn away tries that were sent before it. That needs an order of tries from
different processes, so a wall clock or a token that old clients would never send back. It also writes a row for each refusal, on a disk that may be full.

**Tests.** `TestAFullQuotaAfterACommandWithNoAnswerIsUnknown` and `TestAnyRefusalAfterALostAnswerIsUnknown`.

**Cost.** Each submitting command makes and removes an empty file.

A repeat from another home folder has no note. But a key that a command drew for itself is shown only after a try with no answer, so one of that form counts as a note.

**What cannot be fixed.** Over the bare API, take two histories. In one, a try is delayed, its repeat is refused, room comes free, and the try arrives. In the other, a try is refused, room comes free,
and it is sent again. The scheduler gets the same bytes at the same times in both, and the manual promises the job in the second. So it makes the job in the first, or programs that follow the manual break.
The refusal was true when it was given, and there is never a second job. The manual tells such a caller to keep the key.
`TestATryThatArrivesAfterItsRepeatWasRefusedMakesNoJob` shows that, and is expected to fail.

**Settled** by [giving no success to a key in doubt](../keys-in-doubt.md).
