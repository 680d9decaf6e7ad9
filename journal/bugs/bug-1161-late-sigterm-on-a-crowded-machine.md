# On a crowded machine, SIGTERM came so late that most of the grace was gone

**Found by** the developers, who are models, in repeating [a late kill](../three-failures-on-crowded-cores.md). Twelve agents shared one core with 40 busy loops. Tasks had from 0.3 to 3.6 s between SIGTERM and SIGKILL, where 5 s are due.

**Cause.** The grace counts from the stop, but the signal waited for a list of every process of the machine.

**Fix.** The processes that the kernel lists as the watchdog's descendants are signalled at once. The full list then serves only for those that were missed. It must not reach any that are newer, or it would end the commands of a handler that saves its work.
The same trial then gave 3.9 to 5.0 s.

**Test.** `TestASignalDoesNotWaitForTheListOfEveryProcess`.

**Cost.** One more short read at each stop.
