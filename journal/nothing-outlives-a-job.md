# Killing, and freezing, a process that keeps forking

## The problem

The watchdog listed the machine's processes, signalled its descendants, and repeated that every 20 ms. A process that forks
and exits in a loop has moved on before its line of the list is read. One with a 5 ms pause outlived a 2 s limit until it chose
to stop. With the watchdog killed, it was worse: the agent looked once, found nothing, and called the node empty.

## The options

| option | for and against |
| --- | --- |
| a control group | exact, and freezes unseen. It needs delegation, and a process with the right can leave it |
| signalling process groups | no fork escapes it, but one `setsid` does |
| a PID namespace | exact. It needs root or user namespaces, and changes the ids that `ps`, MPI's shared memory and users see |
| seccomp, to refuse or trap `fork` | without root it needs `no_new_privs`, which breaks `sudo` and setuid container runtimes |
| not reaping, so that the zombies fill the process limit | fills the machine's ids first |
| following new ids as the kernel hands them out | needs nothing. It wins only if a look is quicker than a fork |

We built the first, the second and the last, and use them together. The others were weighed on paper.

A sweep notes the last id from `/proc/loadavg`, reads the list of processes, and then tries each newer id in order until it has
caught up. The order matters: if a member is found dead, its child has a higher id and is yet to be tried. So a sweep that catches
up and finds nobody proves that there is nobody. The one gap is a fork that is half done as the sweep begins, whose child has an
old id and is not yet listed. Reading the list twice closes it.

SIGSTOP goes before SIGKILL, because killing part of a fork bomb only makes room for the rest.

## A wrong guess

We guessed that any look would beat a fork, and the first sweep lost for 60 s to a Perl loop that forked once a millisecond.
The machine's init reaped orphans once a second, so there were 1,000 zombies, and each cost three files read through the procfs
library. The backlog then outlasted a fixed 50 ms of chasing. Now a zombie is dropped after one read of `stat`, with a parser of our
own, and a chase goes on for as long as it gains.

## Orphans

Once the watchdog is dead, ancestry says nothing. A second subreaper above it would cost every job a process, and both could be killed.
A spare group id, as Grid Engine uses, needs root. The soft limit on file locks is inherited through everything, has not been enforced since
Linux 2.4, and can be read by anyone. So each script has a value of its own there. A process can shed it, but only on purpose.

## Measured

A static C program ignores SIGTERM, and calls `fork` and `setsid` with no pause, on 4 cores of a shared machine, with no control group.
It gives up by itself after 12 s. The bomb is held to 200 processes. Each is one run, timed to the end of `tutti wait`.

| program | stopped at its limit, before | after | watchdog killed, before | after |
| --- | --- | --- | --- | --- |
| one that forks and exits | outlived it | 136 ms past the grace | reported empty while it ran | empty in 160 ms |
| eight of those | outlived it | 634 ms | reported empty while they ran | 462 ms |
| a bomb | 315 ms past the grace | 434 ms | reported empty while it ran | 259 ms |

## Ordinary jobs paid for the sweep

The outside check then found killed jobs that ended 0.7 to 3.3 s late, and were charged for it: every kill swept the whole machine twice. Now a kill first follows
the kernel's lists of children. Those can miss a process, so the sweep follows after 50 ms if any new one has appeared, and after 1 s in any case. A
freeze still sweeps until all have stopped, and later only checks that the same processes are still stopped. SIGTERM and the thaw still read every process, as they are sent once.

With 1,100 processes and a load of 55 on 32 cores, twelve scripts that ignore SIGTERM ended 282 to 1,320 ms past their grace before, and 8 to 19 ms after.
The two builds took turns, three times.

## Whose control group

A group that is writable is not thereby ours: root can write to all of them. systemd marks a delegated one with an extended attribute, so
the agent uses its own group only if that has the mark. It enables no controller, because a group with controllers for its children may hold no
process, and systemd starts the restarted agent in the unit's own group.

## A shutdown that looked like success

systemd ends what is left with SIGSTOP, SIGTERM and SIGCONT to all. The script and the watchdog wake together, and Go can report the
script's exit before the watchdog's own signal. A script that traps SIGTERM and exits 0 was then `completed`.

| option | against it |
| --- | --- |
| wait a moment after each exit | slows every job, and a busy machine still loses the race |
| block SIGTERM and ask whether it is pending | Go unblocks it in every thread |
| let SIGTERM kill the watchdog | the script loses its grace, and its end is not recorded |
| `SA_RESETHAND`, and read the disposition | exact, but a second SIGTERM kills, and a shepherd always gets two |
| send a higher signal to the process and to each thread, and wait for each to come back (chosen) | |

The same race ran on a step's other nodes, where the shepherd told `srun` that its tasks were done. It now waits for its watchdog if it was signalled itself.

The final sweep is also too late: by then the network and the users' files are gone, and a script may have failed for that. So the
unit stops the scripts when it is itself stopped during a shutdown. [`packaging/live`](the-release-build.md) checks that with a real reboot.
