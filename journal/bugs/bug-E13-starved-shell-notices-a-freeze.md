# E13: a starved shell noticed a freeze

**Found by** the developers, who are models, as what was left of [bug 072](bug-072-freeze-changes-a-job.md).

**How it showed.** It was only read. With no control group, a shell with job control that got no CPU for 0.5 s would see its command stop, go on, and complete.

**Cause.** The fence must hold, so the freeze then stopped children before their parents.

**Fix.** The freeze reads which processes sleep in a wait that a child's stop would end, and gives those 1 s. If one has not stopped by then, the attempt is killed as a node failure. Going by process groups was the first idea, and would have killed any script that calls `timeout`.

**What stays.** Such an attempt is lost, where a clean freeze would have kept it. The watchdog must be allowed to read `/proc/PID/syscall`.

**Test.** `TestAFreezeKnowsWhetherAShellThatWasSlowToStopMayHaveNoticed`, which gives the shell no time in place of starving it.
