# What the outside check said after the corrections

Each run took 10 minutes, with a seed that was fixed beforehand, on a machine that other tests shared. No rule was loosened for any of them.

| plan and seed | first run | second run |
| --- | --- | --- |
| `single` 1 | passed | |
| `machines` 7 | | passed |
| `lone` 1 | four answers took over 2 s (bug 1280) | one job was `running` 3 ms too long (bug 1207) |
| `both` 3 | one script had no SIGTERM (bug 1202) | one promise was given up, see below |
| `mixed` 4 | four promises were lost (bug 1201), and three jobs were overcharged | one workflow was queued beside a frozen script, see below |

**Three overcharges are not explained.** Each job had an Open MPI step that was stopped as it started, and was charged 1.4 to 2.5 s past the last sign of life of its scripts and tasks. Some process lived on, and we do not know whose.
A minute of sampling in another run showed no rank or `tutti-pmix` stuck in the kernel. The second run had none.

**A promise that was given up rightly.** A workflow was requeued for a silent machine and promised a start. The machine returned 0.6 s later with word that the first attempt had completed, so it ended, and did not run again. The rule on T knows no such reason, and so fails. We read that as the rule's mistake, and left it.

**A frozen script.** A machine was frozen as a workflow started there. The workflow was requeued 26 s later, once that piece's lease had run out. On waking, 148 s later, the script's own timer was overdue, and it exited with 0 in its first milliseconds.
The rule expects a machine to be given up only at the node timeout, and so took the script for running. It is the known issue of a machine that wakes late. We left that rule too.

## A later set

These also took 10 minutes each, with the seeds from above, on seven to ten cores of a shared machine. One rule had been made stricter, and none looser.

| plan and seed | at 24eed82 | later |
| --- | --- | --- |
| `both` 3 | passed | |
| `mixed` 4 | A, B, five overcharges, and five answers of 2.0 to 2.5 s | at 3e2d2c9: A, B |
| `lone` 1 | A, and a job that was `running` 5.3 s after its end | at f8926df: A, C, D |
| `any` 7 | E | at f8926df: A, F |
| `single` 1 | | at f8926df: passed |
| `machines` 7 | | at f8926df: G, H, and two answers of 2.1 and 2.2 s |

- **A. One job was `unknown` with no fault near.** Its start took over 1 s to be confirmed, and 1.2 and 1.5 s in the two that we traced. The answer is what the manual says for that. We do not know what was slow.
- **B. A start was lost to a Slurm node.** A step had ended while `slurmctld` was away, and Slurm's step daemon waited 60 s to tell it again. The node was `COMPLETING` all that time. The rule excuses only the fault itself.
- **C. An undercharge.** A hetjob was cancelled while its script's machine was frozen, and the script exited with 0 on waking. The rule then counts the other node for all of that time, though it had been freed.
- **D. A cancelled job's charge differed after the restore.** Its agent was cut off until just after the backup, which therefore lacks it.
- **E. A promise was given up.** A move met an outage, and the workflow was promised its old start again 0.7 s later, as the manual says. The rule does not know of that return.
- **F. An undercharge.** A cancelled piece ended in an outage, and its agent lost its disk before that was over. It was charged to its last word. The rule allows that only for an attempt that ran again.
- **G. A workflow ran again 37 s after its machine was declared dead.** It was requeued at once, and promised the first room. That is [a known issue](bugs/bug-030-late-rerun-after-dead.md).
- **H. A window did not name a job.** Its script's machine was frozen, and ran on long afterwards, while the window's nodes had presumably been freed. That would be [a known issue](bugs/bug-004-nodes-reused-beside-a-script.md) too.

We read B to F as right, and as gaps in the rules. We left the rules alone, so these plans can still fail.

The job that was `running` too long ended 0.9 s before its machine froze, and its agent had not told of that. It is of the kind of [bug 1524](bugs/bug-1524-machine-hangs-by-steps.md).
The five overcharges were all of real MPI ranks, of both libraries, within one minute in which builds shared the cores. In the second run we watched for ranks that were stuck in the kernel, and there was neither one of those nor an overcharge. So they are still not explained.
A later search [found the processes](bugs/bug-1800-a-stopped-mpi-step-lingers.md).

[A later entry](explaining-alarms.md) has the causes that were found, and the rules that replaced these.
