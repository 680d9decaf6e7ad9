# A launcher that was too late still emptied the job's output

**Found by** a tester, which is a model, by reading. We showed it on a real launcher, and not on a whole site. The last release has the same code.

**Cause.** The launcher opened and emptied the output, and only then looked at its window. If its machine or file system stalled in between for long enough, a later attempt had by then run elsewhere, and its results were emptied.

**Fix.** It opens the file as it is, and empties it only if the window is still open after that.

**What stays.** A stall in the microseconds between that look and the call, or within the call, cannot be guarded against from this machine.

**Test.** `TestALateLauncherSaysThatNothingStarted` now looks at the file too. Without the fix it failed one run in ten, since a timer that ends a late launcher usually wins the race.

The same tester ran the manual's example of a checkpoint. It ended as `failed` after a signal, and would have hidden a failure without one, since a bare `wait` returns neither status. The example now waits for `srun` by its id.

**Later.** A later attempt now [takes a new file](../what-a-node-keeps-of-a-job.md) if a launcher may be in that call.
