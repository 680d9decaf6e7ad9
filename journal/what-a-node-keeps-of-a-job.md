# What a node can know to be a job's

A node must be empty before its next job, and an agent must never kill a process that may not be a job's. Each of these gaps lay between the two.

## A script that loses its record and its watchdog

The plan was to kill every control group below the agent's own that has no record. Two things were wrong with it. Agents that `tutti up` starts share one group, so one would
kill another's jobs. And it does nothing for an agent with no group.

So a group's name, and 31 of a tag's 62 bits, now come from the agent's folder. A new agent kills what has its bits and no record. That costs one read of each process's limits as it starts.

## A launcher that stalls as it empties the output

No look at the clock can guard the call itself.

| Option | Against it |
| --- | --- |
| The first run renames a new file into place | It breaks links, modes and `tail -f`, for every job. |
| Every restart copies the file | The same for every restart, and a large file would miss the window. |
| **The first run leaves a notice while it empties, and a later run that finds one takes a new file** | No notice can be left in a folder that is closed to new files. |

A file that is already empty, as nearly all are, is no longer truncated at all.

In a closed folder the notice was at first a lock. Some file systems have none, and on others it succeeds and stays on one machine. It is now the file's sticky bit. A file that takes no such bit is added to, after a line that says so.
A launcher that is killed within the call leaves the bit behind, and no other machine can tell it from one that has stalled. Later attempts were at first refused until the owner cleared it.
They now write to `tutti-ID.output` or `.error` in the working folder, and say so in the marked file. Never emptying such a file would have needed no mark, and made every first run differ from Slurm's.

## With no control group

A process that sheds every mark in a watchdog's last second is still missed, and a shell that gets no CPU for 0.5 s can still notice a freeze.
[The first](bugs/bug-009-outliving-a-killed-watchdog.md) and [the second](bugs/bug-072-freeze-changes-a-job.md) say why nothing else in the kernel will do. An agent that made a group where none was delegated would fight the service manager for it.
`tutti clusters` now names such nodes. That is no warning, since every site of `tutti up` has them, and monitors page on warnings.

## What a script starts by ssh

It is a child of `sshd`, with a new session, environment and limits. So is the owner's own login, even one that comes from the script's node. No default is both safe and whole:

| Option | Against it |
| --- | --- |
| Kill the owner's processes at the job's end | It kills logins, and on a workstation the desktop. For root's jobs it kills the machine. |
| Only those that began during the job | A login, a cron job or another scheduler's job may have too. |
| Pass a mark in a variable that ssh forwards, such as `LC_*` | It works only where both ends are set up for that. It also follows a job that the script submits to another scheduler, which would then be killed. |
| A PAM module that adopts logins, as Slurm offers | An admin must put it in `sshd`'s settings, so it is no default. |

None was built. The manual states the limit, and `TestAProcessOfTheOwnersThatTheScriptDidNotMakeIsSpared` keeps the safe side of it.

## Scripts that run through an upgrade

A watchdog of format 5 speaks as today's does, and is taken over. The code for earlier ones is gone. To stop such a script would lose its work, so the agent names the job and does not start until it has ended.

## A folder that is closed to new files

There the first run could leave no notice. It now holds a lock on one byte far past the file's end instead. A later attempt cannot take a new file there, so if it finds the lock it is not launched, and says why.
Never emptying such a file would be safe too, but would leave another job's output in front of every run's, to guard against a stall of microseconds. A file system with no locks has neither guard.
