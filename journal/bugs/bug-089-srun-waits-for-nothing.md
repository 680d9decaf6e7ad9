# 89: `srun` waited for a stop that nobody would order

**Found by** a model that tested the nodes.

**Cause.** `srun` took every broken connection or failed dial for a node that was about to end the job, and waited 5 minutes for that.

| how it showed | fix |
| --- | --- |
| A het group reached its own, shorter limit. | The script's order has every group's limit. From 5 s before one, a loss there ends only those tasks, and a new step there is refused. |
| A blackhole route failed the dial with `EINVAL`. | Only a refusal or a reset counts as word from the node. That too is tried again for the 5 minutes, since a firewall may be speaking. An unknown host fails at once. |
| A connection was reset between sound nodes. | While it waits, `srun` sends the node an empty launch each second. Only a node that is not being stopped answers that. |
| The supervisor crashed under `ulimit -v`. | A crash fails the step at once. `srun` lifts its soft memory limits as it starts, and the supervisor no longer takes the tasks' on: a small process between does. |

**What remains.** `srun` is a Go program, and needs 1.2 GB of address space to start at all. Linked dynamically, its first threads each take
64 MB more from the C library before any of our code runs. Of 100 starts under a soft limit, 100 failed at 1.3 GB, 92 at 1.45, 2 at 1.5, 85 at 1.52 and 4 at 1.6:
it depends on whether the last such block just fits. Such a start fails at once. Only a first stage that is not 64-bit Go could help.
The failures at 1.5 GB itself were [another bug](bug-536-crash-between-limit-and-exec.md), and the case that uses that limit has since passed 30 times in a row.

| first stage | result | against it |
| --- | --- | --- |
| `env MALLOC_ARENA_MAX=1` | 2 of 240 steps failed from 1.35 to 1.6 GB, against 63. All failed at 1.3. | It gains 0.3 GB, and nothing for the static release. `srun` would be a script, which a `noexec` folder cannot run. |
| a shell script that lifts the soft limit | It starts under 0.5 GB. | A plain `ulimit -v` sets the hard limit too. Dash drops exported functions, and `bash -p` drops `PS1` and changes `SHELLOPTS`, in every step. |
| a 32-bit build | An empty Go program starts under 0.3 GB, against 0.9 for 64 bits, which at 0.5 cannot reserve its page tables. So no 64-bit Go program can pass the test. | It is a second program to ship, for kernels that run 32-bit code. `tutti` itself does not compile so, and with that mended it needed a 32-bit loader, and was not run. |
| a C constructor | not tried | The system is written in Go. |

Lifting the limit in `srun`'s own code was too late, as other packages had taken memory by then. A package that imports nothing else now does it.

**Tests.** `TestAHetjobGoesOnPastAGroupsLimit`, `TestAStepWaitsOutEveryKindOfCut`, `TestAStepThatLostOnlyItsConnectionAwaitsNoStop`,
`TestTasksHaveTheirCallersLimitsHoweverTight`. `TestSrunStartsUnderALimitOfHalfAGigabyte` is expected to fail.

**Cost.** A field in tasks' rows. A node failure in the last 5 s of such a group returns from `srun` before the job is requeued.
