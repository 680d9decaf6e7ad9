# 113: a paused watchdog turned an exit with 0 into a timeout

**Found by** a model that checked jobs' states against its record of requests.

**How it showed.** A script exited with 0 while its watchdog was paused past the limit, and ended as `timeout`. Past a lease, it ran again.

**Cause.** On waking, the watchdog found its deadline and the exit together. The deadline is checked on the main goroutine and the exit comes
from another, so the deadline mostly won. An order to kill that had waited in the pipe did the same.

**Fix.** Before it stops a script for a limit, a lease or an order, the watchdog asks the kernel whether the script has already exited.
If so, it leaves the verdict to that exit. A shutdown still counts as a failed node, whatever the exit code.

**What remains.** The kernel does not say when a process exited. So the job is charged until the watchdog woke, and a script that
overran its limit while nobody could stop it is `completed` too.

**A wrong guess.** The first version dated such an exit at the start of the pause, so that nothing which came in it could be blamed. That let an exit
stand which a lost node had caused, and a tester found it as bug 215. The whole span is now reported.

**Test.** `TestAScriptThatExitsWhileItsWatchdogIsPausedEndsAsItExited`.

**Cost.** One system call each time that the watchdog wakes.

**Later.** What was left is settled by [the two contracts](../two-contracts.md).
