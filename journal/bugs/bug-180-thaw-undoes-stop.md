# 180: a thaw undid `tutti signal STOP`

**Found by** a model that read the watchdog. It repeated at the first try.

**Cause.** With no control group, a thaw sent SIGCONT to every process.

**Fix.** The watchdog remembers to which processes it has passed a stopping signal, and spares those. It forgets one that gets SIGCONT or is seen running.

Sparing whatever was stopped before the freeze would also cover a script's own `kill -STOP`. But a machine that was paused by signals looks
just the same, and its job would then stay stopped for good.

**Test.** `TestAThawLeavesStoppedWhatItsOwnerHadStopped`.

**Cost.** None.
