# Three levels of rights on Slurm

## The problem

The bridge needed root, so a researcher with accounts at two centres could not use Tutti, and most centres would not install it. An experiment on real Slurm had shown
that an Operator is refused only `sbatch --uid` and triggers. This entry is about all that surrounds the state machine. How pieces wait without reservations is another decision.

## Where the plain account's bridge runs

Only the chosen design was built. The rest is argument.

| Option | For | Against |
| --- | --- | --- |
| The whole bridge on the login node | The driver is unchanged, and the bridge outlives the laptop | A Raft store on a shared home, a credential at each centre, three long-lived processes on a machine that kills those, and a second transport for sessions |
| `ssh login squeue` for each command, and `ssh -R` for the pilots | No program of ours is needed to run commands | A login for each question. A forwarded port listens only on loopback unless the admin sets `GatewayPorts`. Users' text would pass through a shell |
| `bridge.Slurm` as remote calls | A scan is parsed near Slurm | A scan has functions in it, and each new method needs a second form |
| **The same driver, whose `run` goes through one connection** | One function differs. Pilots' calls come back over the same connection, so `tutti exec`, `tutti output`, tunnels and staging needed no new path | Slurm's whole answer crosses the network, so a plain account lists only its own jobs |

The shell gets its script on standard input, as one command. So nothing is quoted for an unknown login shell, and a profile may print what it likes.
The program is sent only if its digest names no folder there.

## How a pilot finds the bridge

A pilot may wait for days, while the connection is made again many times, perhaps to another login node behind the same name. A fixed port would clash between users, and ties
the job to one machine. So the login node listens on any ports, and writes them to a file beside the program, which the nodes must see anyway. A pilot reads that for each call.
The file is rewritten every 3 s, which also makes it the pulse that the reaper watches. The reaper compares it only with itself.

## "Leaves no job behind"

Cancelling queued jobs as soon as the connection drops would cost a day's place in the queue for a change of wireless network. Never cancelling is harmless to Slurm, since a pilot
with no bridge leaves after 6 s, but it does leave a job. So a detached process cancels them after `max_offline`, and the pilot's own patience is the backstop where a centre kills that process.

I first kept the receipt as a held job, as root has it. Cutting the network on real Slurm while a piece ended showed that job sitting in the queue, where it would stay for good if the laptop
never returned. It is now a file in the same folder, which a scan lists after `squeue`, and shows to the state machine as the same job.

## What went wrong

- **Every replica retried.** The link reconnected in a loop of its own. A bridge that cannot reach Slurm hands its lead over, so soon all three were trying: 18 logins in 40 s, which is how accounts get locked.
  A link now connects only when it is used, and once unasked after a drop.
- **I had thought of the cluster as ours, and it is more like a partner's.** The submitter's folder and `PATH` mean nothing there, its variables should not travel, and its nodes have no route to the other pieces.
  Partners' scripts already had all of that, so such a script is marked as a guest's, and each such cluster counts as a site of its own for tunnels.
  The first real run failed because a new site's credential lacked the mark, and the second because the stub of a stowed script had dropped it.
- **A task's mark was its reservation's name.** A pilot with none sets a variable that begins with `SLURM_`, since `srun` passes those on whatever it exports.

## The Operator

| To run a job as its owner | Why or why not |
| --- | --- |
| Every job is the Operator's own | Any user's script would have an Operator's rights, and the wrong account would pay |
| The owner's `tutti submit` queues the pilot | A requeue or a retry needs another job, when the owner has gone |
| A process of each owner's stays connected | Thousands of daemons on login nodes |
| **A sudoers rule for `sbatch`** | Chosen. It is one line, names whose jobs may be submitted, and never gives root |

Its reaper is the same code, started beside the leader and not by a trigger. [That was rejected for root](a-bridge-to-slurm.md#holds-that-outlive-the-bridge), since it dies with the machine, and the manual says that this
promise is weaker here. A job with `--begin` would survive that, but needs a free node. An Operator cannot write `AdminComment` either, so a receipt gets no copy of Slurm's verdict, and an end that is unclear is held.
The unit `tutti-operator@` has not been run under systemd.

## Figures

These are single runs on Slurm 22.05 and OpenSSH 9.2, with each daemon in a network namespace of one machine, whose load was about 250 on 32 cores.

| What | Result |
| --- | --- |
| `tutti up` with two login nodes, the first time and again | 3.7 s, with a program of 44 MB to copy, and 0.9 s |
| From submission to the joint start on idle clusters, four times | 10 to 11 s |
| Slurm's own count of calls in 125 s of waiting | two `squeue`s, of three calls each |
| A tunnel from one cluster through both `ssh` connections to the other, three times | 53, 76 and 87 MB/s, and a round trip of 3.5 to 4.2 ms |
| The network is cut for 75 s, a piece ends meanwhile, and Slurm forgets its job | It completed once, within 25 s of the network's return |

Tried once each, and not in the tests: a shared connection whose key had since been withdrawn, a laptop paused for 50 s, `~/.cache` removed under a running piece, staging both ways across an outage,
a plain account with no `ssh`, a workflow across a plain account and root's bridge, and an Operator whose right is taken away. An Operator's own job and a plain account without `ssh` also ran on Slurm 24.11.
Not tried: a real wide-area link, a home on NFS, or several login nodes behind one name.
