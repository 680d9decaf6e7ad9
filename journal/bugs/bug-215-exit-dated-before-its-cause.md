# A paused watchdog dated an exit before its cause

**Found by** a tester, which is a model, in trying to break the fixes to outcomes. A node was shut down while the script's watchdog was paused. The script missed it and exited with 0, and the job completed. Those fixes had caused it.

**Cause.** Such an exit is known only to lie within the pause, and it was dated at its start.

**Fix.** It is dated at the waking, so any loss in the pause goes first, and the time is charged. The length of the pause is reported too, and gives the script the benefit of the doubt against its limit.

**Tests.** `TestAnExitDuringAPauseIsNotDatedBeforeItsCause`.

**Cost.** A script that had completed early in the pause runs again if another of its nodes fails, or loses its lease, before the waking. The kernel keeps no time of an exit.

**Later.** Such a job is now held until it is heard of or settled: see [the two contracts](../two-contracts.md).
