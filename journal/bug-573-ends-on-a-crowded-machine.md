# Jobs end late when many agents share a starved machine

**Found by** the outside check, `lone` with seed 922, on four crowded cores: a workflow was `running` 5.2 s after its tasks had died. The same run passed on ten cores.

**What repeats it.** 32 agents on two cores, with no control groups, and eight jobs whose tasks ignore SIGTERM and keep forking. The jobs ended 9 to 19 s after their scripts, where 5 s of grace are due.
The last release took 5.6 to 6.7 s. With 16 agents, both took 5 to 6 s.

**Cause.** We first suspected the roll call at a script's exit. But a trace of a busy watchdog showed it reading every process of the machine. A kill falls back on that sweep after 50 ms if it still finds new processes,
and one sweep starves the next watchdog into its own. That code has not changed. We infer that it is now reached because a job's other nodes are stopped at its script's exit, so that their watchdogs meet the tasks alive.

**Not changed.** The sweep is what catches a process that forks as it is killed. A real node has one job's watchdog, and the package gives it a control group. That the check's one late end had this cause is inferred.
