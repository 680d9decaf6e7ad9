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
