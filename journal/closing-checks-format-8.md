# Closing checks at format 8

**The question.** Does the whole still keep its promises, seen from outside, and does it take over what earlier versions left?

A model ran these checks, on nine cores of a machine with 32. Other tests filled the rest, and the load average was mostly between 200 and 700.
That spoils any check that judges time. The seeds were fixed beforehand. Fixes went on landing, so **no run here is of the final code.**

## Old data and old programs

| Run | Commit | Seed | Result |
| --- | --- | --- | --- |
| All of `e2e/stored`: sites of formats 1 to 8, and backups of 5 to 8 | soon after fb548873 | | passed |
| Backups made by c1243409, 285a68bd and 9a5182e5 (formats 2 to 4), restored over their sites and released | 03b6411e | | failed, as did a repeat for format 4: the script waited only a minute or less |
| The same with a wait of 14 minutes, and afbd277e (format 5) too | 03b6411e | | passed. Released jobs waited 12 minutes for the fence |
| The same from 7bc4224b, and from 03b6411e itself | 03b6411e | | passed, with no such wait |
| The examples of 7bc4224b's manual, on the new program | 5501ddda | | passed. Those of `training.md` and `api.md` were not run |
| A busy site of 7bc4224b, upgraded after SIGTERM | 03b6411e | 8 | 211 keyed jobs all completed, and none ran again |
| The same after `tutti down` | 03b6411e | 9 | 302 of 304 completed. Four ran again, and two with `no_requeue` failed, as the manual says |
| The way back from each, with the old program and its backup | 03b6411e | 8, 9 | passed |

Four users went on submitting through each upgrade: jobs, workflows, arrays, dependents and held jobs. Six scripts ran across it, and two starts were promised beyond it.
Each script's own notes were compared with its state, each key was repeated, and the history was compared with the old one. The first run of each ended in a mistake of the checking script, after its jobs had passed.

The fixtures of formats 1 to 4 have no backups, so only the runs above restore those of 2 to 4. Why they wait for the fence was not traced: probably they do not say which machines their agents were.

[The fixture of format 8](../e2e/stored/errands.go) has a fourth site, with notices and files yet to send, retries, and a replica without a vote. Its folders of submission are gone when it is opened,
so the test sees each copy tried and fail with its reason. It has no bridge to Slurm, and no epilog that is still owed.

## A newcomer's first hour

| Run | Commit | Result |
| --- | --- | --- |
| On a fresh clone of a `file://` URL: `go run ./cmd/tutti demo`, and the README's commands from `go install` to `tutti down` | c301d95d | passed |
| `tutti demo --slurm`, and `--partners` | c301d95d | passed |
| The climate workflow, from the unpacked package | 03b6411e | passed |
| `packaging/live`, beside the testers' scripts | 03b6411e | **failed.** Its first workflow did not complete within 400 s, and the guest's schedulers had lost touch |
| `packaging/live` again | 03b6411e | **failed** after the reboot. It passed the install, that workflow (in 34 s), the restarts and the fence |

After the reboot the units started 167 s into a wait of 180 s, as did Slurm's. They wait for a network that the guest lacks, and a plan had just begun on the same cores.
So the requeue after a shutdown and the package's removal were not checked.

## The testers' scripts

These are 422 scripts outside the project, each of which shows one bug that was once found. At 03b6411e, 415 were run and 384 passed. Those that need a later Slurm had 24.11.
Six for slices and one for relays were not run, for lack of time and cores.

| Failures | Scripts | Cause |
| --- | --- | --- |
| 6 | E1, E7, E9, two of E11, and E50 | known issues |
| 2 | F25, a service that fails as its model hangs up | a listed limit: set `service_exit` |
| 1 | F129, the way back from an upgrade | it leaves out the manual's step of emptying the agents' folders |
| 2 | `sacct-duplicates-`, `false-start-hides-` | their set-up fails, as it did at 7bc4224b |
| 4 | reports about Slurm 26.11 | that version is not installed |
| 7 | `restored-cluster-` (`kills-a-running-`, `runs-a-keyed-`, `swallows-`), `rebuilt-workflow-gets-`, `release-restored-fails-`, `restore-of-cluster-kills-`, `signal-is-dropped-` | they expect a job to run on through a restore, which [now stops it](epochs.md) |
| 1 | `restored-parent-forgets-a-requeue-` | its set-up expects a service to be stopped at once, and that [now waits its turn](stopping-in-order.md) |
| 1 | `F97-two-tries-` | its first submission is [now refused](one-key-one-job.md) |
| 1 | `no-leader-alert-` | it reads the alert rules from a page that no longer has them |
| 5 | `partner-runs-on-after-scancel`, `scancel-sends-a-second-sigterm-`, `stalled-cluster-disk-keeps-`, `scheduler-outage-reruns-failed-`, `ending-a-busy-partnership-` | probably starved cores. Each passed its one repeat, with less beside it. In the second, one piece of four had not saved |
| 1 | `controller-crash-during-a-move-` | the first find below |

The ten that expect the old behaviour were not rewritten, so they no longer check anything.

## The outside check

All were at c301d95d, with seed 8. No rule of promises 2 to 4 failed: no job was lost, none ran again once it had completed, and no node was shared.

| Plan | Load | Result |
| --- | --- | --- |
| `partners` | 227 to 310 | **failed** in 22,009 calls: 2 starts were up to 6.7 s late, 3 were given up for a slow look-up of an account, and 4 scripts timed out. One of those was shown as running 10 times, and overcharged. 215 answers said `unknown` with no fault near, and 4 listings were over a quota |
| `any` | 219 to 315 | **failed** in 47,769 calls: 13 answers took over 2 s, 202 said `unknown` with no fault near, and 5 jobs that ended within 3 s of each other were charged up to 2.7 node-seconds too much |
| `partners` again | | stopped after 16 s, to leave time for the next |
| `machines` | 80 to 414 | **failed** in 187,196 calls: 6,398 answers said `unknown` with no fault near, and 33 took over 2 s. 28 jobs were charged too much, and one too little. 6 were requeued for a late order to start or a failed rehearsal, one of them after it had run for 0.7 s. A `no_requeue` workflow failed for a late order, after being shown as running 5 times, and one more T was not kept |
| `partners`, a third time | 76 to 158 | passed in 22,411 calls, with the cores to itself. That does not explain the first run's listings |

The emulated machine of `packaging/live` shared the cores until three minutes into `machines`, which was a mistake.
The last three runs could see no other processes in `/proc`, where the first two saw about 4,300. Most of these failures look like those of E97 and E102, on hosts that are short of CPU, but that is not proven.
**No other plan was run:** `mixed`, `urgent`, `programs`, `single`, `demoted`, `lone`, `outage`, `both`, `survivors`, `keep`, `reserved`, `slices` and `none`. All need a run on a quiet machine.

## Finds

1. **A move cost a promise.** Slurm's controller crashed while a promised workflow was moving up, and forgot its new pilot. The old start was given up with the new one, and a higher job took the nodes.
   It was seen once. A repeat passed, and so did four other delays before the crash, at fb548873.
2. **A failed workflow showed the exit code 0.** A restore of the parent had lost and stopped it, and both of its pieces showed 143.
3. **A home listed more than its quota.** In `partners`, it showed up to 267 nodes as promised or running at a host that allows 250, for under 2 s. The host itself counted at most 243.
   That was 5 s after the home's restore, as a cut began. It is not traced.
4. **Two tunnel processes outlived their site.** Two of `tutti watchdog porter` from the first run of `partners` were still there 25 minutes after it had ended. This is not traced.

## A record of clients' calls

A model tester, who had written none of the code, listed the promises and checked a record of clients' calls against them. Its sites had partners, real Slurm at each level of rights, staging, events, notices and changes of members.
Its checker caught all nine records that it had forged. No run showed a lost job, a completed job that ran again, a shared node, a wrong staged file or a missed event.

| seed | commit | jobs | what broke |
| --- | --- | --- | --- |
| 1 | 5501ddda | 363 | [A bridge's new leader panicked](a-leader-without-a-scan.md). A mistake in the harness kept the plain account's cluster from running anything. |
| 2 | c301d95d | 391 | 1 lost start, 49 unexplained `unknown`, 3 overcharges, and 6 answers of `running` that were early or late. |
| 3 | 52959f44 | 393 | 2 workflows began 5.6 and 6.0 s after T. Also 3 lost starts, 58 `unknown`, 6 early `running` and 3 lesser alarms. |
| 1 | ab8e6c87 | 386 | One job was `unknown` while its launch took 1.2 s. |

In the third run, starting any process took up to 2.6 s. That probably explains the alarms on time, but it is not proven. The harness changed between runs, and now excuses a promise that is lost to an admin priority.
It did not check fair-share, restores, wrong clocks, urgency, bookings, prologs, MPI or tunnels.

## The explorer

At ab8e6c87, 5 of its first 1,000 mixed seeds failed. One is D54-3. The README lists the other four under E103, and they fail at 5501ddda too.
All of 300 seeds passed with `--slurm`, and all of 300 with `--plain-accounts`.
