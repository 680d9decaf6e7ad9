# 72: a freeze changed what a job did

**Found by** a model that tested the nodes.

## A shell went on past an unfinished command

**How it showed.** With no control group, a script with `set -m` saw its command "exit" with 147 at the fence, went on, and completed.

**Cause.** The freeze sent SIGSTOP to parents first, but did not wait. A shell that sleeps in `wait4` looks at its children before it
looks at its own signals, so it saw its command stop whenever that got a CPU first.

**Fix.** A process is stopped only once its parent has stopped. After 0.5 s the sweep stops whatever is left, because the fence must
hold. So a shell that gets no CPU for that long can still notice. A control group has no such limit.

**Test.** `TestAShellWithJobControlDoesNotNoticeAFreeze`. Its first draft passed without the fix: on an idle CPU the shell always wins.
It now shares one CPU with its spinning command, and does not preempt it.

**Cost.** A freeze takes a few milliseconds for each level of processes, and up to 0.5 s for those that keep forking.
