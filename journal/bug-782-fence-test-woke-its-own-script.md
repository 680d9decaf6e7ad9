# The test of the real fence woke the script that it expected to stay frozen

**Found by** a full run of CI, on a crowded machine. The first attempt wrote three ticks, from 6 to 222 ms after the second had started.

**Cause.** The test sent the script SIGCONT, to end a pause, even in the case that only cuts the machine off. The first tick came 1.5 ms after that signal, and none came before it or after the watchdog's next freeze.
With no control group, anyone's SIGCONT undoes a freeze for up to 0.5 s. The test mostly passed because the shell was waiting for a `sleep` that was still stopped. That last part is inferred.

**Fix.** The test was wrong, and the system is unchanged. The cut-off case now watches for 5 s with no signal, in which any tick fails it, as before. It then sends the signal, and allows the 1 s that a waking machine has.
