# A watchdog died that the outside check had not meant to kill

**Found by** the outside check, with the plan `both` and seed 3, on a machine that ran many other sites. One of 13,573 scripts had no SIGTERM.

**How it showed.** Its watchdog was killed, and Tutti requeued the job rightly. No fault named that machine. But the script's last sign of life lay within the 0.36 s in which the check was killing another cluster's machine.

**Cause, as far as we can tell.** The check lists all processes, and then signals ids from that list. With 32,768 ids and thousands of new threads a second, one of them can have gone to a stranger meanwhile, and a signal to a thread's id reaches its whole process.
We did not catch it in the act, and a stray signal from another program on the machine would look the same. Tutti's own sweep for orphans was ruled out: no agent had restarted then.

**Fix.** The check signals a process only if it has the start time that the list had. No rule and no fault has changed.

**Test.** None, since ids cannot be made to repeat without the rights to set the next one.
