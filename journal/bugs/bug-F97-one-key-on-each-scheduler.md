# F97: one key made a job on each scheduler

**Found by.** A model tester, at 1eb30806.

**How it showed.** A keyed file was edited to name another cluster, or a range of nodes. The work ran again.

**Cause.** A command asked only the schedulers to which its present form could lead.

**Fix.** It asks them all. The question is what to do about a silent one.

| Option | Verdict |
| --- | --- |
| Need every scheduler | Not built. No keyed job could reach a cluster while the parent, or any other cluster, was down |
| Ignore the silent | Not built. It doubles in the likeliest case, where a user edits the file because its cluster is down |
| Have each scheduler note where a try was bound, and need those | Taken. A command with a drawn key leaves those notes once its own try has had no answer |

It costs a call to each scheduler and a small row on each, and up to 2 s while one is silent.

**What it broke.** Scripts that probe each cluster with a simulated job, all under one key, were refused from the second cluster on. The manual had allowed that, and a refusal gains such a user nothing, so a job with `--runtime` is looked for as before.

**The Go client, and two tries at once.** The look has moved into the client, for `Submit` and `SubmitBatch`. Two tries at once already turned each other back, but each then only stated the new count. Now it looks again first, so at most one passes.
Two batches went on turning each other back (T15-6), so they now pause at random, as single tries do. A client waits only 0.2 s for a scheduler that has just been silent.

**Still open.** A bare call of the API reaches one scheduler, and no scheduler asks the others. Two tries can also both pass if each runs while all that the other reached is silent. A majority of schedulers would close that, and was not tried.

**Why a majority was not built.** A cluster that is cut off with a client hears the same from a first try as from a second whose twin went to the other side. The manual has it take the first, since it needs no parent for ordinary jobs, so it takes both.
That argument does not cover bare calls on a connected site. A scheduler could ask the others on their behalf, at a round trip for each keyed job. That is left to try.

**Test.** `TestAKeyIsRefusedForAnyEditOfItsJob`, `TestOneKeyMakesOneJobOnTheWholeSite`. `TestKnownBareCallsMakeAJobOnEachSchedulerWithOneKey` is expected to fail.
