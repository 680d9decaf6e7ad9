# A bridge in front of Slurm

No centre will replace every cluster's scheduler to try a new one, so a child had to work through Slurm's own commands. Earlier
experiments had tried each step by hand, and none of them together. All of this is on Slurm 22.05.8, unless it says otherwise.

## The shape

**A child of its own, not the old one with a Slurm fleet.** The old child counts nodes and owns the order. Here nodes have names
and the order is Slurm's, so only `plan.Assign`, the agent and the watchdog were any use. The pilot *is* an agent with one share, which
gave it the window, the lease, the port and signals for nothing.

**Rows are the truth, and one loop brings Slurm into line.** The other way was a sequence of commands for each step, with a repair
for each place where a crash could fall. With the loop there is no repair code: a lost reservation is one that is wanted and
missing. Each visit to Slurm first saves a row, because a deposed leader would otherwise delete its successor's reservations as strays.

**The parent needed less than was expected.** The plan was for each link to state its lead, and whether it can freeze or move. But the lead is
already in the quote, a child that cannot freeze ignores the flag, and bringing T forward is an ordinary move whose room begins in 2 s.
What was left is how long a hold is, how long answers take, and a way to refuse.

**The pilot asks for the piece's own limit**, and the bridge prolongs it. Asking for lead + limit fails for the commonest limit of all, the
partition's maximum. It would also lengthen each reservation by a second lead, since Slurm starts no job that would reach into the next one.

## Holds that outlive the bridge

| Option | Result |
| --- | --- |
| A process beside each replica | Dies with the machines, and is cut off with them. |
| A `--begin` job | Needs a free node. |
| `strigger --time` on a cancelled job, renewed | Refused: a trigger cannot be set on a job that is over. It was my first design. |
| `strigger --fini`, renewed | Fires 15 to 30 s after it is set, and costs a job for each renewal. |
| `strigger --fini` starts a reaper that watches a deadline in a held job's comment | One job every two minutes. Holds went 21 s after all replicas were killed. Chosen. |

The explorer then found a hold that lasted 42 s. Slurm started a pilot just before the reaper would have cancelled it, and the pilot waited its full
20 s for a bridge. One that has never had an answer now waits 6 s, and a hold may replace its pilots once.

## Holds that delay higher jobs

The rule is that such a hold goes. On the model, with three clusters of 40 nodes and ten jobs waiting on each, the first version gave up
so many promises that the rule was useless. Testing the model against Slurm showed part of the reason: **backfill's plan ignores any
reservation that is further off than the job is long.** A five-minute job stayed planned into a reservation ten minutes away. The model now does the same.

Starts given up among 80 workflows, and their mean wait. The slower piece as a plain job waited 83 to 89 s, and 308 to 323 s.

| Version | Jobs of 1 to 3 min | Jobs of 4 to 12 min |
| --- | --- | --- |
| Slurm's plan, mended where it meets a reservation; blame any delay that the hold adds to | 24, 95 s | 136, 281 s |
| and no holes among the higher jobs' plans, unless they begin now | 9, 104 s | 126, 341 s |
| and on blame, try other nodes for the same T | 22, 100 s | 139, 304 s |
| blame only in the next pass, and only if the hold alone explains the delay | 10, 90 s | 77, 291 s |
| plan the first 32 jobs afresh, in place of Slurm's plan | 1, 108 s | 91, 345 s |
| both of the last two | 1, 105 s | 5, 322 s |
| both, with half of each higher job's limit as padding | 0, 108 s | 2, 336 s |
| both, keeping clear of Slurm's plan as well (chosen) | 4, 112 s | 8, 344 s |

I guessed that holes in the plan were the cause, and they were not. The bridge looks every second and backfill every 30, so it took nodes that had just
come free from under jobs whose plans were stale. That is also why its first waits were *shorter* than a plain job's. The two versions with fewer losses
throw Slurm's plan away, and only Slurm knows that a job needs certain nodes. Padding by the limit would waste hours on real jobs.

That rule still lost about one promise in a hundred on real clusters, so the bridge was made to print its whole view when it blamed a hold. A job due in 48 s
could have started in 105 s without the hold, because two others were overrunning, and in 121 s with it. The rule asked only on which side of "due + 1 minute"
each fell, so the hold went for 16 s. The same flaw had another face: once the drift alone was over a minute, no hold was ever blamed. That included a job with no plan yet,
which was guessed to fit any node and turned out to need the held ones. Of 240 workflows on the model:

| Rule | Jobs of 1 to 3 min | Jobs of 4 to 12 min |
| --- | --- | --- |
| without the hold it keeps its old start, and with it not | 7, 116 s | 16, 298 s |
| and the hold itself adds over a minute | 3, 117 s | 15, 302 s |
| only that the hold itself adds over a minute (chosen) | 3, 117 s | 24, 305 s |

The last loses more promises among long jobs, but each of those holds does cost a higher job minutes. It is also the simplest. On real Slurm such a hold went after 30.0 s, with
the first pass. With `slurmdbd` and fair-share, a job of a middling account stayed ahead of a poor account's workflow, and went behind a rich one's.

## An end that the bridge missed

Slurm forgets a job 5 minutes after its end. A bridge that came back later took that for a node failure, and a completed workflow ran again. The manual said so, which was no fix.
When the explorer was given long outages, 13 of 98 seeds completed a workflow twice. Some showed a second way: a piece that was given up for its silence stayed lost, though Slurm then said that it had completed.

| Option | Why not |
| --- | --- |
| The pilot stays until the bridge is back | It keeps its nodes for the whole outage. |
| `sacct` | Slurm has no accounting by default. |
| A file | The nodes and the bridge need share no folder. |
| The reaper copies exit codes to the pulse | A restart of the controller ends the reaper, and a crash loses the job's end before anyone has copied it. |
| The pilot submits a held job, with the end as its comment | Chosen. It takes no node, and the pilot can stay the 6 s until Slurm has saved it. |

A site may refuse that job, and a user may cancel it. So an end that nobody knows is now a fact of its own, and holds the workflow unless a partner is known to have fallen short.
And until its nodes are empty, a piece that was given up can still turn out to have completed. With all three, none of 600 seeds failed.

Two of the next 600 held a workflow for nothing: go was lost on its way to a pilot, which left with no receipt, and the bridge could not know that. A receipt from every pilot would leave a job
after any outage at the gate. So the bridge alerts its pilots 2 s before T, and says that it is ready only once they have answered. Only those owe a receipt.

## Newer versions

The tests were run on Debian's 24.11.5 and 26.05.5. Two things differed:

- `squeue` prints an exit code as `7:0`, where 22.05 prints `1792`. We read that as signal 7, so a failed piece whose end the bridge had missed would have run again.
- `scancel` signals only the batch script, and not its children. The pilot never heard, and its script lived for `KillWait`: 30.4 s.

## What the tests found

- A limit under an hour prints as `2:00`, which our duration reader refuses as ambiguous. The demo promised a start in a year.
- `OVERLAP` turns off Slurm's check against reservations, but not against running jobs. The model had both off.
- `scontrol listpids` finds nothing without the node's name, if one machine has several nodes.
- A change to the parent made moves wait for a word that the bridge did not send. Every test passed, since no promise was broken. Calm seeds now demand that T is brought forward.
- A job that Slurm kills looks to its pilot like a script that failed. So a failure waits up to 5 s for Slurm's own verdict.
- Ten faults of 35 s were struck at each of four steps on real Slurm. No piece ran alone, but in 7 of the 40 cases an ended job was
  still `COMPLETING` after 30 s. Three were ours: a guard's step ended while the controller was down, and Slurm reports that again only after a minute. A guard
  now waits for the controller. In the other four a `slurmd` was down when the job ended, and the job stayed 76 s. A plain job stayed 82 s, and `scancel` did not
  help, so I took it for Slurm's own and had a looser test written. But a `slurmd` that comes back reports the steps that it finds, and the controller ends those at once. Our
  guard had tidily left, so there was none to find. A guard now stays until Slurm ends it, which also replaces its wait for the controller. The test is as it was, and cleaning up takes under 3 s.
- Nothing had been truly cut off. Twenty more cases pull the cable of the controller, a node, the bridge or the parent, each in a network namespace. They found nothing new. With the second node's cable pulled at the
  start the case takes 4 minutes, not 2.
- One seed in 1,000 showed a piece as running 11 s after its end. Its pilot's last call had lain unread through a pause of the bridge, and counted as fresh. Calls are now dated by the pilot's clock.
- Three seeds in 1,500 new ones failed after 2,000 had passed. In one, T was brought forward 2 s after the pilot started, a crash of the controller lost the job, and the
  bridge was down when the piece completed, so the workflow ran twice. T now waits until Slurm has saved the pilots, which adds about 5 s to a start. In the others a
  bridge that had lost the parent kept a probe, and a reservation to fall back on, for over 30 s.

## On real clusters

`benchmarks/bridge` ran three times, with 316 workflows in all. Every one started within 0.12 s of its last T, and one had lost an earlier T to a higher job.
The model had led me to expect 5 to 10% of those, so its backfill moves jobs about more than Slurm's does. On two Slurm clusters the mean wait was 1.17 and 1.15
times a plain job's before T waited for the pilots to be saved, and 1.21 times in a shorter run after.
