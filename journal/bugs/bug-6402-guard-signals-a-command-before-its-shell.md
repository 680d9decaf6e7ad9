# 6402: a guard signalled a command before its shell

**Found by** a developer, which is a model. On busy cores, a cancelled task of `sleep 10; touch unwarned` made its file, though the trace showed that both of its processes had been signalled.

**Cause.** `proctrack/linuxproc` lists children first. The shell saw its command die, and ran the next before its own signal came.

**Fix.** A guard signals the oldest first. It also counts a step as signalled only if a signal went through.

**Test.** `TestAGuardSignalsAShellBeforeItsCommand`.
