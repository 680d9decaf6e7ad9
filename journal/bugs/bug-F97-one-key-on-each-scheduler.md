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

**Still open.** A program that calls `Submit` itself asks only one scheduler. Two different commands with one key can also both pass if they run at the same moment, or if each runs while all that the other reached is silent.

**Test.** `TestAKeyIsRefusedForAnyEditOfItsJob`.
