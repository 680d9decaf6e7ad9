# A signal was taken for a job that had not started

**Found by** a tester (a model), on real processes.

**How it showed.** A node's agent was paused as a job was sent to it. `tutti signal USR1` exited with 0, and the script got the signal as it was born, before its trap.

**Cause.** An ordinary job counted as started from its order. [The earlier fix](bug-124-signal-before-the-start.md) covered only workflows.

**Fix.** One rule serves both. A job is signalled once its start is confirmed, and refused before it can have started. In between, the answer is `unavailable`, and clients try again.
An array leaves out a task for the first second of its launch, or a busy one could never be signalled. It waits for no task once that is too late to start, and saves the signal for it.

**Test.** `TestASignalWaitsForWordOfTheStart`.

**Cost.** A job whose start is unconfirmed on any node takes no signal. One that is tried again may still come just after the start, as any signal may.
