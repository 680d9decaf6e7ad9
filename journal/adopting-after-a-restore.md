# Adopting what agents run after a restore

[Epochs](epochs.md) have since replaced the taking over of running work.

## The problem

A restored cluster left each later start as a stray: alive, unknown to its job, and killed if the job had a run. Bugs F54, F55, F58 and E10 all came from that.

## Options

| Option | Verdict |
| --- | --- |
| Mark the job, keep its seat, and save a fence for each stray | Three special cases, and the work is still lost and not charged |
| Kill every stray | Safe, and loses running work |
| Enter each share as it is heard | A run with no lead, or half its nodes, breaks what the fleet assumes |
| Gather a start's shares, and enter them as one run | Chosen. Every later rule then applies to it unchanged |

An inventory tells each share's attempt, count of restarts, window and limit. The latest start of a job wins, and ends any earlier run with no fence, since no scheduler
orders it while that may be running. A start that is not whole within the node timeout is killed, and the restore's fence counts from then.

The first version left out the count of false starts, so an adopted job could show a restart that it never had. A run of the tests on busy cores showed that.

## What is not adopted

- A start that was told to stop. Nothing says whether for a cancel or a restart, so its job stays held.
- One on a machine that has rebooted, whose times mean nothing.
- A node that replaced another in a run that the backup has, with the script running on. [It now is](bugs/bug-T11-11-restore-kills-a-recruit.md).
- Pieces of workflows, which the parent takes for lost, and jobs that the backup lacks.
