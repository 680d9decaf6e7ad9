# `srun` is refused inside a container with its own user and PID namespaces

**Found by** a tester, which is a model, in reading new fixes. The last release runs it. The message blames another user, which is untrue.

**Cause.** `srun` now checks who listens in the watchdog's place, and from there the kernel gives neither its process nor its user. It is the price of [that fix](bug-058-stranger-in-the-watchdogs-place.md).

**Not fixed,** and no test shows it yet: it was found too late for a change to be tested.
