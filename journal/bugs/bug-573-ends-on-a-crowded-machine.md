# Jobs ended late when many agents share a starved machine

**Found by** the outside check, `lone` with seed 922, on four crowded cores: a workflow was `running` 5.2 s after its tasks had died. The same run passed on ten cores.

**What repeats it.** 32 agents on two cores, with no control groups, and eight jobs whose tasks ignore SIGTERM and keep forking. The jobs ended 9 to 19 s after their scripts, where 5 s of grace are due.
The last release took 5.6 to 6.7 s. With 16 agents, both took 5 to 6 s.

**Cause.** We first suspected the roll call at a script's exit. But a trace of a busy watchdog showed it reading every process of the machine. A kill falls back on that sweep after 50 ms if it still finds new processes,
and one sweep starves the next watchdog into its own. We inferred that it was newly reached because a job's other nodes are stopped at its script's exit, so that their watchdogs meet the tasks alive.

On a busier day the last release did it too, and took 14 to 22 s.

**Fix.** The sweep now follows a count of tries, and not a time. On a starved machine the first try alone outlasted the 50 ms, and the second always finds what was forked during the first. Where there is CPU to spare, the sweep comes as soon as before.
The same jobs then ended after 5.3 to 6.0 s, against 12 to 35 s. That the check's one late end had this cause is inferred.

**Test.** `TestAKillThatIsStarvedDoesNotReadEveryProcessOfTheMachine`.

**Cost.** On a starved machine with no control group, a process that forks to escape lasts for more tries.
