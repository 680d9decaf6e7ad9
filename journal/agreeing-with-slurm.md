# Agreeing with real Slurm

It closes G14, G15, G16, G18, T29-2, T29-3, T29-9 and T36-4, and narrows G13. Model testers found them all.

**The problem.** The manual says that Tutti answers as Slurm 24.11 does, and that a bridge works with 22.05 or later. But the tests only ever ran 22.05, and what we knew of later versions was mostly read.

## Running a later Slurm

| Option | Against it |
| --- | --- |
| Unpack Debian's packages under a prefix | They need a later C library, and find `slurmstepd` and their plug-ins by fixed paths |
| `chroot` into a later Debian | The tests' accounts, folders and Go would each need a mount |
| Mount that release's `/usr` over ours, in a namespace | Nothing is built inside it. This is `.ci/on-debian` |

That gave 24.11.5 and 26.05.5. Debian has no 26.11, so two fixes below rest on a tester's report of that version, and were not run on it.

## What tasks are told (G14)

One script of 35 steps was run on all three versions and on Tutti, and the outputs were compared. It showed more than had been reported.

| A step with | Slurm 24.11 and 26.05 | Tutti before | Now |
| --- | --- | --- | --- |
| `--export="'L=5,8'"` | removes those quotes | set no `L` | as Slurm |
| `--export=PATH=new` | finds the program in `new` | used the caller's `PATH` | as Slurm |
| `-J`, `--ntasks-per-node`, `-core` and `-socket`, `--threads-per-core` | tells tasks the step's own | the job's | as Slurm, by one list that has the GPUs' options too |
| `-c` or `--exact` | `SLURM_CPUS_ON_NODE` is the step's | the node's | as Slurm |
| `--export=NONE hostname` | cannot find the program | ran it | still runs it |
| `--export=ALL,L=2`, where the caller has `L=1` | gives 1, unlike its own `sbatch` | gave 2 | gives 2, and warns |

For the last row, following Slurm would have taken from today's scripts a value that they plainly ask for. The GPUs' variables were read in Slurm's source, and not run.
The pieces of a `world` now share one list of nodes, by the code that a hetjob's groups use.

## The last digits of an id (G13, open)

An id is its job's number times 1000, plus its scheduler's. So `SLURM_JOB_ID % 1000` is the same for all of a cluster's jobs, and the last four digits have ten values.

| Option | Against it |
| --- | --- |
| Mix the job's number into the last digits, from some fixed number on | No range below 2^32 is free: sites with short ids climb from 1000, and the others from 10^9. Above it, `numpy.random.seed(id)` fails, and so does every program that keeps an id in 32 bits |
| The same, from a number that each scheduler saves at the upgrade | It would work. But the API tells clients to find a job's scheduler by the remainder, and an array's tasks by adding 1000. Every client, partner and restore would need those numbers |
| Another number in `SLURM_JOB_ID` alone | Scripts and submitit match it with what `sbatch` printed, and with `%j` |
| Another number in all of Slurm's commands | Each job has two ids, and `squeue` and `tutti queue` disagree |

The second is the way to close it, with a new version of the API. For now `sbatch` warns of a line that takes the end of the id, and says how few values that has. It cannot see a library that does so.

## What the bridge assumed (G15, G16)

**The guards' step.** On both later versions `srun -c2` stayed pending beside a step with `--overlap`, and `--exact`, `--whole` and `--overcommit` changed nothing. It ran beside one with `--external-launcher`.
22.05 refuses that option and passes over its variable, so the variable needs no test of the version.

**A reservation in which its user has queued a job** cannot be deleted. We tried eleven changes to one on each version.

| Change | Result |
| --- | --- |
| Give it to root, as before | Refused by 24.11 and 26.05 |
| Take its nodes away | It kept them |
| Make it last one second from now | The job could start in that second |
| Move it into the past | All three take that, and Slurm had removed it within 25 s. It needs `OVERLAP`, since an admin's reservation may have had those nodes. This was chosen |

**`ForceRequeueOnFail`** leaves a pilot pending where other settings end it. Its reason differs by setting, so the bridge reads its count of restarts, and then tries the second pilot as before.

**`ExclusiveTopo`,** which 26.05 shows as `Exclusive=TOPO`, is refused by name. Planning whole blocks belongs in a new way of reserving.

**Overnight repeats.** A reservation from Saturday 23:59 to Sunday 00:00 was moved on by Sunday's rule on 24.11 and on 26.05, as the bridge expected. The tester saw 26.11 go by the first day, so the version decides.

**A rank job that lingered on 26.** We first suspected a late question of the parent's, and traced the bridge's line in vain. The job was a guest's, of the account `nobody`, and 26.05's `scancel` calls that name invalid.
It takes the number. `TestBridgeNeedsNoPilotForAListenerThatIsLate` waits there for ever for an empty queue without that.
On 26.05 `TestBridgeRunsAGuestAsItsAccountAndTellsItsHomeNothingElse` still fails: Slurm refuses that guest's job though its account has been added. The name `nobody` is the likely cause, which was not shown.

**Accounting.** On both later Debians `slurmdbd` died at its first query if it had had to make its database. A test's cluster now makes that first.

## One rule for refusals

The bridge knew six of `sbatch`'s messages as final, and one as a plug-in's. It took any other for a passing fault, for ever, and never counted a pilot's at all. Each new plug-in or version thus added a bug.

The list is now of the exceptions: the controller's own faults, which are few and change little. Anything else is a refusal, of a rank job or a pilot alike, and fails its workflow once Slurm has repeated it for 10 minutes.
A pilot's needs two holds that far apart, so one bad moment fails nothing however long the next wait is. A refused reservation fails nothing, since a job may just have taken its nodes, but after 30 s the workflow's reason has Slurm's words.

- **A plug-in that renames jobs** (T29-9). Each job's name is read back, for one more call to Slurm, and a renamed one is cancelled and counts as refused. Root could rename it back, which we tried, but that would overrule the site's policy.
- **A moved rank job** (T36-4) is known by its comment, as a receipt already was.
- T29-3's expected failure had Slurm refuse the rank job too. That is a change of settings, for which a part rightly waits a day. Its successor refuses only pilots.

## Worlds (G18)

PMIx cuts a node's name at its first dot, so names are now made to differ before that.

Between sites, the steps of a world meet through a tunnel, and so succeeded where their ranks had no route. Each now dials the far ones directly for up to 20 s before it starts a task.

| Option | Against it |
| --- | --- |
| Try the other's host at a closed port | Private addresses overlap, so a stranger's refusal would pass. And its name may mean nothing here, though MPI would get through |
| Try a real listener at each of its addresses, with the run's key | A firewall that is open only at the ports to which a user has pinned MPI now fails the step. This was chosen |

Within a site the meeting itself is the test. A flat 20 s would have failed a step in a passing cut, so that limit holds only for a route which has never answered the watchdog.
Only the scripts' own nodes are tried.
