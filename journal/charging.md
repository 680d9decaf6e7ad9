# What a run is charged

## The problem

On separate machines, a workflow of 1 + 6 nodes was cancelled 2 s after T, while an agent with a slow disk had not reported its
start. Its scripts had used 49 node-seconds, and the history had 7. A run was charged its nodes times the time from its start to
its end, and it has a start only once every agent has reported one. Tests of the fleet then showed the rest of the kind, each on four nodes:

| case | charged | used |
| --- | --- | --- |
| cancelled before one start is heard | 0 | 18 |
| one share starts too late | 0 | 12 |
| a change of leader between two shares' ends | 40 | 80 |
| one of two agents dies for a minute | 280 | 160 |
| both die, and are written off | 6,064 | 40 |
| a power cut of an hour, 100 s into the run | 14,800 | 400 |

Fair-share stopped at the time limit and the history did not, so they also disagreed. `sacct` had a third sum, of the last attempt only.

## Options

| option | verdict |
| --- | --- |
| Give a partly started run a start when it ends | The parent would take it for a joint start. Not tried |
| All nodes, for as long as the longest share | One cut-off agent would have 500 freed nodes charged until the limit. Not tried |
| Add up the shares as they end, in the run's row | Chosen. It costs one more small write for each report that ends shares |

A script can use its other nodes after their own shares have been killed, so they count for as long as it does.

The sum replaces start-to-end only where the two differ by over half a second a node, or some node never ran. Elsewhere users can
still work the charge out from the times that they are shown.

**Lost agents.** Nobody knows how long their shares ran. We charge what is sure, so a job on an agent that is cut off until it is written
off runs partly free. The other choice made users pay for every outage. A new leader must know that moment too, so each silent agent's row
has it. One more row, written every 30 s, has it for all the rest. A row for each agent would be 333 writes a second on 10,000 machines.

**The parent's archive** stored a correction to the sum of its runs' times, and so had the formula twice. Each run now carries its
figure. Old rows lack it, and keep their totals.

**The format** [went up to 3](upgrading.md), since the released program would charge by start and end whenever it led.

## Why the explorer missed it

It never read a charge. The audit bounded fair-share in sampled passes, but had no lower bound for a partial start, and no upper bound
after any fault. The explorer now reads the history and fair-share of each drained site, and holds them against the agents' runs.

That alone needed 3,683 seeds to catch the original bug when it was planted again, because a run seldom ends while a start is unheard. An eighth of
the seeds now aim at that.

## What failed

**"Until the scheduler lost touch with it"** was the first rule for a lost agent. The new check broke it three times in 5,000 seeds.
A leader that had been paused took its waking for that moment, and charged a whole time limit for shares that never started.
The moment is now that of the agent's last report, dated by the agent's own clock. Idle agents report once a minute, so up to 90 s are free.

**Rounding to start and end** charged a node that never started, for a job that had failed within 0.06 s on its others. Such runs are now marked.

**"An agent that is heard after the deadline has started"** failed in one seed of 30,000 (12008163), and again in 91002273. Its reports got through, and its order did
not. Only a reported start now counts.

## An agent that comes back too late

On seven machines, agents were cut off for 28 s from just before T. Their pieces ran, were given up for dead at 26 s and charged nothing, and the agents
reported them a second later. The manual then excused only an agent that never reports again, so the check failed.

We changed the manual and not the code. The attempt is lost to its owner either way, and is run again. To add it later, the cluster would keep a debt for
every share of a dead machine, for ever, and the parent would amend finished jobs, so that two reports of one month could differ. The error is always in the user's favour.
We later [took that back](silent-machines.md#when-to-stop-waiting).

## A script that ends just before a power cut

On seven machines, a script ran for 0.53 s on 7 nodes and exited. The schedulers had lost power 0.17 s earlier, and the agents did 0.28 s later.
The job came back as completed, and was charged nothing: after a reboot the agent threw away both of the script's times, since they were on the old boot's clock.

The manual allowed that, and the check's rule was loosened to match. We took that back and changed the agent. The times mean nothing, but their difference
does, and the same loss would have made a whole day's run free if the schedulers had been down for that day. No check on one machine could see this, because the boot id never changes there.

## Each cluster's own piece

`sacct` divided a workflow's charge evenly among its nodes, so a piece that ended at once was billed for as long as its partner
ran, and `squeue` listed it as running. The archive had each piece's last attempt all along, but a listing did not carry it.
A summary now has each piece's end and charge. Earlier attempts were stored only as a sum. They are now kept by piece, and any
part of the sum that no piece claims is shared by nodes, which is the best that older rows allow.

An ended piece of a live workflow needed a state. `COMPLETED` is what Slurm would say, but the workflow may yet fail or be
requeued, and tools that read the first line would take it for done. `COMPLETING` is neither running nor final, so it got that.
`scancel -t R` goes by the whole job's state, or it would match only some pieces and refuse.
