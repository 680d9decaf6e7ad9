# Whether the third version can be mixed with the second

## The problem

The manual lets versions with one format be mixed. This version only added fields, which the second skips, so the format stayed
at 2 while it was written. But a leader that skips a field also acts without it. From the second version's code:

| This version saves or sends | The second version would |
| --- | --- |
| A hold on an array's task that has begun, which stays inside the throttle | Show the running task as held, with no start. Once it is requeued, keep its place in the throttle. This version would then find a queued task that is inside, and start it although it is held |
| What each share used, and what a script's other nodes have been charged | Not add the shares that end while it leads. This version would then trust a sum that is short |
| A finished workflow's charge, by run | Work it out from starts and ends, so that the history changed with the leader |
| The ports that were found free | Derive its own, so that pieces would not meet |

## Options

| Option | Verdict |
| --- | --- |
| Keep format 2, and write rows that both read alike | The ports had such code. Holds and charges would each need more, for good, to serve one upgrade |
| Keep format 2, and tell operators not to let an old replica lead again | Any election can break that |
| Format 3, and a new number for the peers' protocol | Chosen. The upgrade stops the site for a few seconds, and scripts can run through it |

## The upgrade, tried

Two sites of 17 processes on the second version each had finished, queued, held, dependent and promised jobs, a throttled array, and a running
script, hetjob and job without a script. One went through `tutti down`. In the other each process got SIGTERM, as on separate machines.

Every job ended as it should, and the promised start was kept. In the first, the running jobs were requeued. In the second, the scripts
ran on under their old watchdogs, and their `srun` reached the other nodes and the other cluster afterwards. The old client worked,
and the old replicas refused the data.

The job without a script was not charged for the 40 s before the upgrade, because format 2 does not say when an agent was last alive.
We left that, and the changelog says it.

# Steps through the upgrade to format 4

## The problem

Sites of each earlier version, with work in every state, were stopped in both ways and opened with the fourth. Nothing stored was lost, and each
promised start was kept to 0.03 s. But a script that had run on failed at its next `srun` on another agent, with `chdir : no such file or directory`.
Its `srun` was the new program, and opened with an errand. The watchdog there was still the old one, and took that for an empty launch. No fixture
could show it, since a fixture has no processes.

## Options

| Option | Verdict |
| --- | --- |
| Leave the errand out for an old watchdog | Three lines, but hetjobs, PMI and the granting of GPUs have changed too. Each would need its old code kept |
| Requeue such scripts at the upgrade | Loses work that the manual says runs on |
| Have `srun` run `/proc/PID/exe` of its watchdog | A user may not open that of root's process |
| Have the agent copy the old program to a file | Needs a place that is not `noexec`, and clearing up |
| Have the agent hand `srun` a descriptor of the old program | Chosen. It knows nothing of any version's messages, so it serves later upgrades too. The job keeps the behaviour that it was written for |

With that, scripts, hetjobs and an unprivileged user's step that began while the agents were down all completed in their first attempt, from the second and third versions.
The first had no steps. An old watchdog still ignores `tutti signal`, although the command succeeds.
