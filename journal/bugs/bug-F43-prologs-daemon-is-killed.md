# F43: A daemon that a prolog started last was often killed

**Found by** a model that tested the real programs.

**How it showed.** A last line of `setsid daemon &` left no daemon.

**Cause.** The keeper killed the program's process group before `setsid` had left it.

**Fix.** A group that is not empty has a second first.

**Test.** `TestADaemonThatAPrologStartsLastOutlivesIt`.
