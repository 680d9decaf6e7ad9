# Separate machines

## The problem

On one machine every process shares a kernel, a disk and a wall clock, and an `isolate` fault cuts a process off from
everyone at once. The plan was Harrowgate with each replica on its own machine, and then the federation.

## What ran

For over an hour no machines could be had. Five came at the end, with time for one run of 250 s: three machines with one replica
of every group, one for agents and one for the client. It had power loss of one machine and of all three, partitions both ways and
one way, a pause, wall clocks 300 s fast and 400 s slow, and a destroyed machine. The audit passed the first time.
[The figures at format 3](figures-at-format-3.md#on-separate-machines) has the results.

That run says less than it might. Its faults struck all five groups and came under 30 s apart, so the audit excused delays
generously. Power loss dropped unsynced writes and we gave each restart a new boot id, but the monotonic clock ran on. A
partition between the parent and a child could not be made in that layout.

Everything else ran on one machine, with a TCP relay on loopback between each pair of processes. It adds delay, or holds one
direction's bytes until the heal. It does not lose packets, so the kernel's detection of dead connections plays no part. The
main test was 13 cuts in 330 s at a 40 ms round trip, with 40,000 jobs queued. It ran three times, with the same trace and cuts.

| run | audit | deaf leader | leader that keeps only its followers |
| --- | --- | --- | --- |
| first | promise 5 broken | no answer for 2.2 s | no answer for the whole 12 s |
| after the first two fixes below | passed | 1.5 s | the whole 12 s |
| after the third | passed | 1.1 s, straight after a stall of the machine | 5.4 s |

## One replica to a machine

Later, 36 machines ran Harrowgate and the federation side by side for ten minutes, at 2 ms and at 40 ms. Every run that reached
its end passed the audit, and nothing in Tutti broke. The relay had predicted 40 ms well: a promise took 143 ms at the median
there, and 146 ms here. It had flattered 2 ms, with 20 ms against 29 when there is room, because it left each group's own traffic on
loopback. A promise waits for four commits in a row, and between machines each costs a round trip as well as a sync.

Our own mistakes cost six runs at 40 ms. Each run had a fixed time, sized at 2 ms, but the backlog then takes 10 s and not 2.5,
because the driver waits for its early workflows one by one. Five were stopped before their end, among them the lost machine
at peak and the pause. In a sixth, a replica on the near side of the delay won the parent's first election, so it counts as a near run.

## What broke

**A job was shown as running, and never ran.** An overloaded leader committed a launch and lost the lead. Its successor answered
`running`, and took a cancel before the agent had heard of the job. The audit could have excused this, since a job counts as
running once its start is ordered. But it would then excuse a wrong `running` before any cancel. Showing `pending` had already
proved wrong when an agent is mute. So a question about one job now waits up to 1 s for the agents' word. Listings do not wait.
The later runs need not have met the race; a unit test forces it.

**A deaf leader kept its followers.** Raft's quorum check takes one to two periods and tells nobody, so the followers then
waited 0.9 s more. The leader now counts beats without a majority, and resigns aloud after 13.

**A leader that lost only its way out stayed leader.** Raft was content, and every workflow on that cluster waited for the heal.
Resigning whenever the link is down would move the lead needlessly through every real outage. But a scheduler without a session
already greets every replica of the other group. Followers now report whom they hear, and the leader resigns if a majority have
heard a group for 3 s and it has not. A reign lasts at least 10 s, in case no replica hears everyone.

**A leader that lost only its agents stayed too.** Agents also greet every replica, so they now count as one more caller. They
count together: were each its own caller, one node with a bad route could move the lead every 10 s. The price is that a leader
which loses only some of its agents stays. An agent calls once a second, which was also the longest gap within one call, so
that gap is now 1.5 s. With a stopped relay between the agents and the leader, the old code had started nothing after 19 s. The
new handed over after 5.1 s.

**A replica that woke from a pause stalled its new leader.** On the five machines, Basalt answered nothing for 2.3 s, with no
election. Four leaders on one 2-core machine logged slow batches at that moment, so we first blamed the machine. But they all
began as the *other* machine woke, and Basalt's was longest. Every read sends a heartbeat, and hundreds had queued in the paused
replica's socket. A new leader does not know where that replica's log ends, and until it does, Raft meets each answer with the
same append of up to 512 KiB, read from the log and encoded again. On one fast machine, a 6 s pause at 500 queries a second gave
a batch of 316 ms. The leader now takes one such answer in 50 ms from a follower that it is still probing, and the same trace
logged no slow batch. A read may wait a beat longer if that follower is its only majority, but then so does every write.

**A disk 40 ms slow was not slow enough.** The margin for handing over was 50 ms. With 40 ms syncs on the parent's leader,
`waiting` went from p50 10 ms to 142 ms for as long as that lasted. With a margin of 15 ms it hands over after 2 s, and the
run's p50 is 10.5 ms.

**The audit failed a sound run.** It counted a backlog job from its nominal due time of -1 s, so a backlog that loaded for over
6 s broke promise 4. It now counts from when the job was sent.

## A true clock

Witnesses were stamped by the wall clock, so setting that wrong would have spoiled the record. Correcting the files afterwards
is ambiguous when a clock steps back. Now the first process of a boot saves wall time less monotonic time in the witness folder,
and every stamp is monotonic time plus that. The five machines began up to 58 ms apart, where the audit allows 1 ms. We
stepped them together before the run, and slewed them from UDP exchanges during it. The measured error was 0.2 ms at p99.

## Wrong guesses

- A slow disk seemed to cost the federation nothing. Our sleep was never reached: Pebble's `errorfs` does not wrap a recycled
  log file. With a wrapper that does, the slowest answer at 40 ms was 1.0 s.
- Starts given up "near a fault" at peak load looked like the cost of failover. Those that we traced had lost their nodes to
  admin priority. The audit names a fault first.
- A 3.3 s gap after a failover looked like a bug. A second site on the same machine stalled in the same seconds.

## Aiming at the leaders

**The problem.** Earlier runs on seven machines cut a leader from its agents once, which cost a start in only some runs. A pass would have said little.

A model that had written none of Tutti rebuilt both plans around [the check](../docs/checking.md). Plan A has power losses, partitions and pauses,
of the leaders' machine, of all schedulers and of agents. Plan B has seven cuts of leaders from their agents or from each other, clocks an hour off, a 40 ms round
trip, slow disks, a paused machine, a rolling restart with growth, and a destroyed machine. Each has a fixed timetable and seed.

Before a fault, any leader on the wrong machine is restarted, which passes the lead on. Every pair of machines exchanges a stamped datagram 50 times a second.
That gives the clocks' offsets to about 10 ms, and each fault's true times.

### The first timetables

Tutti saw a new boot id after a power loss, but the monotonic clock ran on. The last column is by the rules at a3c41e0. **None of these runs passed.**

| Plan | Commit | Jobs | Failed checks |
| --- | --- | --- | --- |
| B | 6c676a5, as a control | 8,631 | 19 lost starts, 6 undercharges, 11 answers over 2 s, and 11 from a bad flag in the load |
| B | d09c600 | 9,638 | 33 answers over 2 s |
| A | ef37d91 | 6,681 | 33 answers over 2 s, and 5 held jobs that the load never cancelled |
| B | with the fixes up to 718a2fc, before they were rebased | 9,006 | 2 answers over 2 s |
| A | a3c41e0 | 6,582 | 1 answer over 2 s |

- **A cut between two leaders' machines never moved a leader** in 6c676a5. It also cuts each from one of its own followers, so no majority could report the other side.
- **Three rules on charges and one on tasks were changed after they failed.** Nodes are charged until a slow or new leader stops them. A hetjob's node that starts
  late is charged from then. An attempt that is written off is charged what was known. A paused machine can kill nothing. For the first and third of these
  it was the manual that gave way, and [charging](charging.md) has the reasons. The task that outlived the pause had also missed its SIGTERM, which was a real fault.
- **The answers that stayed slow** read the queue and then the history. An election took 1.0 s, or 1.3 s for a deaf leader, and such a call up to 0.7 s with no fault.

Those timetables were lost. A rebuilt plan B then ran once at 694ebfe, as a control, on fast machines. It passed narrowly, with 10,880 jobs and a slowest
listing of 1.96 s. Its scripts and its record are lost too.

### The present timetables

Another model that had written none of Tutti built both plans a third time, so the rows below do not compare with those above. The seeds are 7001 and 7002, and each
load lasts 9 minutes. Most faults land 0.1 to 2 s before a promised T. A power loss now restarts the monotonic clock too, through a time namespace.
Plan A also loses the leaders' machine while an agents' machine is off. Both timetables were fixed after one rehearsal of 75 s, which passed.

Each run is judged by the rules of its own commit. No plan ran twice on one commit. The last five runs had a second set of machines.

| Plan | Commit | Jobs | Median `tutti submit` | Failed checks |
| --- | --- | --- | --- | --- |
| A | 11cd33b | 8,418 | 0.06 s | **2 undercharges, and 1 job not reported to a window** |
| B | d82ce5f | 10,077 | 0.07 s | none |
| B, at half speed | 67057a7 | 7,153 | 0.81 s | **2,222 answers over 2 s, 47 statuses not given, 10 missed starts, 6 requeues, 1 undercharge and 1 late `sacct`** |
| A | 1c92f0e | 8,692 | 0.08 s | **2 lost starts, and 5 listings of 2.1 to 3.5 s** |
| B | 1c92f0e | 9,869 | 0.09 s | none |
| A | 250b366 | 8,448 | 0.05 s | **1 undercharge** |
| A | 23ec4bd | 8,496 | 0.06 s | **1 lost start** |
| A | 075e43a | 8,645 | 0.06 s | **2 lost starts** |
| B | ab1bf17 | 10,105 | 0.06 s | **2 listings of 2.09 and 2.18 s** |
| A | ab1bf17 | 8,131 | 0.10 s | none |

**Two findings are still open.**

- **A move that an outage interrupts can lose its start** (075e43a). The schedulers were cut apart for 10 s, where the manual allows 25. We infer that the parent had decided
  two moves whose tentative holds lapsed after 8 s, before a cluster had saved their commits. One run of plan A in six met it, so the last pass does not clear it.
- **Two listings missed 2 s** (ab1bf17). At the 40 ms round trip, our own gathering restarted every leader twice in 4 s, and listings that had piled up in the first hand-over met the second.

The others were fixed. [Late appointments](late-appointments.md) has most of the cures.

- **A script that ended just before a reboot was free** (11cd33b). Its schedulers lost power, it ended, and then its agent lost power. The new boot kept its exit code and
  [threw away its times](charging.md).
- **A slow parent moved starts to times that were 1.4 to 2.9 s past** (67057a7), and so gave up safe appointments for lost ones.
- **A lone piece stopped every listing for its 5 s of grace** (1c92f0e). The parent called its start unknown until it was dead, though every agent had answered.
- **A start was moved onto nodes that a silent agent's script kept** (1c92f0e). The plan took them for free at that job's limit.
- **A workflow of 10 nodes lost its start with 16 idle** (23ec4bd). A power loss had left its hold short of one kind of node, and later holds had booked the other.

**Rules and the manual gave way too,** each time after a failure, and each changed rule had a second reader.

- A task that is paused past its limit dies as it wakes, long after its job was given up. The rules on charges and windows now allow for that (11cd33b), also if the job was cancelled (250b366).
- A start that is promised before an agent's silence can be known may be lost to the nodes that its scripts keep. That was the other start at 1c92f0e. The manual now says so, and a rule excuses it.
- The manual now also says that a short hold takes no other's nodes, and that starved schedulers can lose a start.

**Half speed was overload.** A spinner took half of every core, to see whether fast machines had flattered plan B. But the busiest already used 74 to 87% of theirs,
so calls queued with or without a fault. No job was lost, no node shared and no answer false. That run was not repeated after the fixes.

Five runs of plan A failed in five ways, with one seed and one timetable. A single pass is weak evidence, and more runs would probably find more.

**Elections.** At full speed, when every leader fell silent, successors were elected after 0.6 s as a rule, and 0.85 s at most. A deaf leader was replaced within 0.92 s. So we measured the
[short silence](finding-the-leader.md#how-long-a-silence), and hardly ever the long one. The restarts that gather the leaders do not lengthen it: a fault after a minute of calm gave the same 0.6 s.

Not checked here: systemd and the package, a restore, a real reboot, lost packets, a new cluster, a cluster cut from the parent for 30 s, and more than about 19 jobs a second.

## An agent for each node

The check's [mixed site](keeping-the-check.md#a-mixed-site) ran on 126 machines: three of 8 cores for the schedulers, one for the users, one for `slurmctld`, and one core for each of Slurm's 12 nodes and
the 96 nodes of clusters `a` and `b`. Those of `c` were four to a machine. A reboot had a new boot id and new monotonic clocks, and lost what was not synced. A machine died by being cut off and then losing power.
Stamped datagrams gave each fault's true times, and the clocks' offsets to 54 ms. No scheduler's machine had a load of over 7. Nodes were not removed.

| Product | Seed, length | Jobs | Faults | Failed checks |
| --- | --- | --- | --- | --- |
| 53cead1 | 8001, 1,140 s | 16,098 | 44, of which 12 for good | **2 late reruns.** 1 charge, by the check's own stray rank. 7 jobs that waited for Slurm |
| f53f72e | 8002, 320 s | 5,177 | 9, aimed at Slurm, and a destroyed scheduler | **4.** A fixed start lay beyond the end of the run, which fails three rules. A declaration that a live machine was dead took 3 s to refuse |

**A follower's reboot put off every fence.** Two jobs ran again 15 min 25 s after their machines died, while their twins on another cluster took 12 min. A replica that boots may take site time from
two other groups before it hears its own. It then kept its boot as the moment since which time had run steadily, and when it came to lead, it put the fences off by as much. The sum fits to the second:
the boot at 563 s, and 571 s left of the fence, gave a promise at 1,134 s. On one machine nothing reboots, so no earlier run of the fence could show it.

**Slurm does not survive a power loss by default.** In the first run `slurmctld` came back to an empty `clustername` file, and in the second to a job without its script. Both are fatal, so
the first had a working Slurm for only 134 s, and the second lacked one for 6 minutes, until it was started with `-i`. Its workflows waited, with that reason, and then all but the fixed one ran.
