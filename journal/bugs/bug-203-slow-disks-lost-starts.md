# Syncs of 1.5 s at the parent cost a promised start

**Found by** a model tester, on real processes. The first fix for [a group that cannot save](bug-074-a-group-that-cannot-save.md) caused it.

**How it showed.** The parent left and rejoined its clusters over 20 times in 43 s, and gave up a start that it used to keep.

**Cause.** A batch that is made during a sync waits for two, so the bound of 2.5 s was crossed again and again. We had argued that so slow a group could start nothing anyway, since arming allows 2 s.
That was wrong: a start has until T + 4 s.

**Fix.** As for [running workflows](bug-201-slow-disks-killed-workflows.md): the sessions stay.

**Test.** `TestSlowCommitsCostNoStartAndNoLease`.

**Cost.** None.
