# A launch ahead of its start

**The problem.** All of a launch came after T, and waited three times for the slowest node: see [where the time goes](where-the-time-goes.md). The login profile came after T too, and so had 4 s ([Q17](bugs/bug-Q17-a-slow-profile-never-starts.md)).

**What we had missed.** Go follows arming within a few round trips, so with a promised T every agent has had its order for 2 s by then. Its watchdog was already running, and slept.

| option | result |
| --- | --- |
| Start the processes as a node is armed | It gains only those few round trips, about 20 ms. The order to arm has no script and no meeting, and the profile would run with no go. Not built. |
| The launcher sleeps until T by itself | A script could then start under a watchdog that is paused, or has been told to stop. Not built. |
| The launcher begins with the order, and waits at a gate that the watchdog's rules open (chosen) | One path for every start. For a start at once the gate is open already, and the simulator runs the same rules. |

Before the gate come the account, the control group, the script's file, the folder, the profile, and the listener with its endpoint. The roster goes out once all nodes have given theirs, and the survey of routes follows it.
After the gate come the output files, since a start that is called off must empty nothing, and the job's nodes, which may have been swapped. A folder that is missing [counts only then](bugs/bug-T80-3-folder-needed-before-the-start.md). A listener answers only the survey until then.

**A swap.** We first meant never to swap a share whose endpoint was out. A node that is shut down in those 2 s would then have cost the start. So rosters count the swaps, and one from before the latest is ignored.
We took a change of names to show a script that had begun too soon for that, which [it does not](bugs/bug-T80-1-srun-dials-a-swapped-share.md) on the same node.

## What each change gains

These are ms from T to the last rank of 224 real agents, on a quiet virtual machine with 32 cores. Each figure is the median of three starts, and the versions took turns three times.
Both have supervisors that are started ahead.

| | without the gate | with it |
| --- | --- | --- |
| the script, T promised | 272, 193, 277 | 64, 38, 49 |
| the last rank, T promised | 764, 1,250, 1,007 | 594, 345, 333 |
| the last rank, at once | 1,412, 1,153, 1,287 | 1,749, 1,129, 1,036 |

A start at once gains little, since it is all CPU. In the run of 1,749 the host kept the machine's cores waiting twice to three times as long as in the version's others.

## The CPU of a start at once

This is a profile of 28 agents on four cores, in ms for each node until the last rank ran.

| process | in all | packages' initialisation | protobuf's first use | keys and handshakes | the Go runtime's start and threads |
| --- | --- | --- | --- | --- | --- |
| watchdog | 16.6 | 4.6 | 1.6 | 1.0 | 2.7 |
| listener | 22.4 | 4.8 | 1.7 | 3.8 | 3.6 |
| supervisor | 14.8 | 4.5 | | | 4.5 |
| agent | 6.6 | | | | 2.1 |

No item is large, so the changes are small.

| change | gain for each node |
| --- | --- |
| The watchdog verb runs from a package's initialisation, ahead of the schedulers' libraries | 1.4 ms in each of three processes, by Go's own trace |
| A watchdog rings once for a report, and saves a longer lease at its next nap. Its agent drops a report that is no news | 0.7 ms of saving, 0.3 in the agent, and a message to the leader for each repeat |
| A node that stands by lists no processes before its start | 1.4 ms, which fell just at T, since the list is made each second from the order |

Together they took the 28 agents' start at once from 610 to 471 ms, in one run of six starts each on a busy machine. That also has the waiting supervisor's own changes.

## What stands in the way

- **Three starts of a Go program** take about 10 ms each before any work. Go initialises packages in the order of their names, so most of the schedulers' libraries still come before ours.
- **A smaller program** for the nodes would save about 2 ms more of each. But an agent starts its own file through `/proc`, which is what keeps a job's processes of one version through an upgrade.
- **Idle watchdogs and launchers, kept ready by each agent,** would take two of the three starts out of the path, which is about a quarter of a node's work. They would use memory on every idle node, and a watchdog is found by the folder in its arguments. Not built.

On separate machines these costs do not add up over the nodes, and come to the 60 ms of one.
