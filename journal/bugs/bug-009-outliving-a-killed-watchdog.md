# 9: a process outlived a killed watchdog

**Found by** a model that wrote the search for orphans, which left it as a limit.

**How it showed.** With no control group, a daemon that had set `ulimit -x`, left its session and emptied its environment
ran on beside the node's next job. A hard limit on file locks at the site had the same effect.

**Cause.** That limit was the only mark that such a daemon kept.

**Fix, in part.** The same value is now also the soft limit on real-time running, where it stands for 146,000 years or more. Either mark is enough.

`sudo` with `pam_limits` can still shed them all. So a watchdog with no control group also lists, each second, the processes below it that have lost both. Its agent kills those too, and all that are below them.

**What remains.** A process that sheds every mark and leaves its listed parents after the watchdog's last look is not found. Without a control group the kernel keeps nothing that a process cannot shed:

| mark | against it |
| --- | --- |
| a spare group id | It needs root, and a range of ids that the site sets aside. |
| a namespace of the script's own | It needs root. Its number goes to a stranger's once it is empty, who would then be killed. |
| a second subreaper, or the agent as one | It can be killed with the watchdog, and a restarted agent is no longer above it. |

The package's units delegate a control group, which has no such gap.

**Tests.** `TestADaemonThatSetsItsLimitOnLocksDoesNotOutliveItsWatchdog`. `TestADaemonThatShedsEveryMarkDoesNotOutliveItsWatchdog`. `TestADaemonThatHasJustShedEveryMarkDoesNotOutliveItsWatchdog` is expected to fail.

**Cost.** `ulimit -R` shows a large number in place of `unlimited`. The looks take up to 1% of a core, unless one takes over 0.15 s.

**Later.** `tutti clusters` now names the nodes that have no control group, and `TestNoDaemonOutlivesItsWatchdogInAControlGroup` covers the others.

**Later still.** Such a process cannot be told from a stranger's, so it cannot be killed. But it cannot shed its age, its adoption as an orphan, or without a privilege its control group and network namespace.
After a watchdog's death, any such process that is not Tutti's own makes the machine unfit, and its nodes are drained until none is left. A stranger's daemon that began during the job does that too, and `tutti resume` ends it.
We weighed making the agent a subreaper. That is exact only until the agent restarts, and would adopt the daemons of the admin's programs.
The process can still run beside its own job's next attempt elsewhere, as one that was started by ssh can. If the script's record is lost too, nothing says when the job began, and nothing is drained.
`TestAMachineIsUnfitWhileADaemonThatHasJustShedEveryMarkMayBeLeft` replaces the expected failure.

**A second reading.** On a shared machine any stranger's new daemon drained the node. Scripts now set a bit of `coredump_filter` that nothing resets unawares, and only a process with that bit is suspected.
It is too small a mark to kill by, since all scripts share it. One that clears it on purpose escapes, as one that calls itself `agent` did before. A finite hard limit could not be shed at all, but would break `ulimit -x unlimited`.
Test: `TestAStrangersDaemonLeavesAMachineFit`.
The outside check's mixed seed 4 showed the fault: three nodes stayed drained, and one suspect was a `slurmd` that had been restarted. With the bit, none did.

**Why nothing more can be done.** Take a job's daemon that has reset its limits, session and environment, and one that `cron` started for the same owner in the same second, with the same settings. Once the watchdog is dead,
both are children of `init` in the agent's own control group or in none, and the kernel keeps no record of an earlier parent. One must be killed and the other spared. A second watcher only moves the question to its own death.
Each mark that a process cannot shed needs a privilege, or takes something from every script, as the table and the hard limit show. An admin who can grant a privilege can delegate a control group.
