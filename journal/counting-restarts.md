# Counting restarts

## The problem

Each try at starting has an attempt number, which fences its holds, runs and messages off from the others. We also took that number
for "this job has run before": in `SLURM_RESTART_COUNT`, `TUTTI_ATTEMPT`, `%r`, the emptying of output, and `Restarts`. But many tries
run nothing. In 5,000 explorer seeds, 6,384 of 41,678 promised starts were given up, and since [the agreement overlaps its
steps](agreeing-in-milliseconds.md), a leader's failure can use up a number before anything is promised. A script that resumes from a
checkpoint on that count was then misled at its first run.

The opposite error is worse. A script that is told that it is the first may start afresh over its checkpoint, and its output is emptied.

## Options

They were weighed by reading the code. Only the last was built.

| Option | Against it |
| --- | --- |
| Use the number again after a try that ran nothing | A late message of the old try would pass for the new one's |
| Count the runs that were reported | A script can run on an agent that dies before it says so. Old rows would read as never run |
| Count every try that had go | Safe, but an ordinary job has no go, and a refused launch would still count |
| Have the script's node leave a mark | The next try is on other nodes, and they may share no disk |
| Count the tries that surely ran nothing, and subtract | One more field. Its absence means "may have run", so old rows need no conversion |

The count is saved in the write that raises the attempt number, and rides in the task that a hold or a launch already carries. So it
adds no commit and no message, and every piece gets the parent's one figure. `no_requeue` asks the same function.

## What a first design missed

- **Nodes that stand by.** A run counted as started if any of its nodes had. With the script's agent paused past the deadline, the
  job's other agent had begun to stand by, and that alone made a restart, or failed a job with `no_requeue`. The same went for a hetjob's
  other pieces. A run now records that its script never started, and only pieces with a script are asked.
- **Restores.** A workflow that was promised in a backup is given up before go, by its rows. In truth it has probably run since. A queued
  job had always been told that it was the first, and emptied the output of its run since the backup. A restore now counts one run for each
  unfinished job.

## Which numbers users see

`TUTTI_ATTEMPT` was documented as rising with a requeue, and our own tests read 1 as "the first run", so it counts runs. The API's
`attempt` was documented as counting tries, and still does. So the two can differ, by `false_starts`. `tutti show` gives only restarts, and an
ordinary job's history no longer numbers its tries.

A workflow's output is still always added to, because its pieces may share a file.

## Checking it

The explorer holds each run's count against the runs that agents witnessed. It must have them all, and may have another try only if that was
armed everywhere and a fault then met one of its clusters. The simulator has no scripts, so standing by is tested in the cores and on real processes.

It passed 30,000 seeds, with 393,676 jobs and 38,647 starts given up. Counting a start that was given up fails at seed 8, and missing a
partial start at seed 18.
