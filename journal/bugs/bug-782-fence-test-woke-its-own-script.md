# The test of the real fence woke the script that it expected to stay frozen

**Found by** a full run of CI, on a crowded machine. The first attempt wrote three ticks, from 6 to 222 ms after the second had started.

**Cause.** The test sent the script SIGCONT, to end a pause, even in the case that only cuts the machine off. The first tick came 1.5 ms after that signal, and none came before it or after the watchdog's next freeze.
With no control group, anyone's SIGCONT undoes a freeze for up to 0.5 s. The test mostly passed because the shell was waiting for a `sleep` that was still stopped. That last part is inferred.

**Fix.** The test was wrong, and the system is unchanged. The cut-off case now sends no signal, and any tick still fails it.
Our first form sent the signal later and allowed 1 s after it. A second reader, which is a model, pointed out that the manual allows that only to a paused machine, and proposed this one.
