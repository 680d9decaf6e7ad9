# Q18: a hang at `exec` restarted a workflow for ever, and a late epilog wiped the next attempt

**Found by** a tester, which is a model.

**How it showed.** Ten attempts in a row went to the node whose mount hung, and none used a try. An epilog whose file opened late ran beside its job's next attempt.

**Cause.** The first is [Q17](bug-Q17-a-script-begins-after-its-window.md): the script counted as started, so only its lease ended it, which blames nobody. A keeper looked at the clock, blocked in starting its program, and began the limit afterwards.

**Fix.** A launcher that is killed at its window has misfired, so its node is rehearsed and avoided. A rehearsal now opens the interpreter. A keeper starts a copy of Tutti, which checks the program and turns into it under the same kernel timer. The limit counts from before that.

**What went wrong on the way.** Starting the program on another goroutine would not do. Go starts a process by `vfork`, and holds up the garbage collector, and so the keeper, until the `exec`.

**Test.** `TestAProgramThatIsSlowToOpenKeepsToItsTimes`.

**What it costs, and what stays.** Each prolog, epilog and health check takes one more start of Tutti's program.
