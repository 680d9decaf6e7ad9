# `tutti output` denied that a requeued job had written anything

**Found by** a developer, which is a model, on real processes, while following a tester's lead about `output -f`.

**How it showed.** A job wrote a line and was requeued. While it waited, the command said that there was no output yet. Once it was cancelled, the command said that it had opened no file.

**Cause.** A scheduler names only the present attempt's files.

**Fix.** For a job that has run before and has no files named, the command works the names out from the spec, and prints those that exist. If none does, it says just that. With `-f` it does so only once
the job has ended, since the next run names the files itself.

**Test.** `TestOutputShowsWhatARequeuedJobHasWrittenSoFar`.

**Cost.** For several ids or an array, one more question about those that wait.

**The lead** was output that `-f` misses or repeats. It did not show: we followed a timeout, a cancel and a failed partner, each with last words 3 s after the signal, and four kinds of requeue.
