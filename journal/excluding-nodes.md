# Excluding nodes

## The problem

Public scripts give `--exclude` to keep off a bad node, and were refused. The plan counts nodes, so a start that fits by count may have only excluded nodes to name.

## Options

Only the last was built. The rest is argument, and nothing was timed.

| Option | Verdict |
| --- | --- |
| Make a lot of each list, as for a maintenance window | Exact, but each lot slows every search, and any user could add them. |
| Leave out each class that has an excluded node | One bad node would shut a job out of a uniform cluster. |
| Accept only nodes that are drained | A resume would put the job on one. |
| Refuse the start, and try at the next pass | The plan picks the same nodes again. A job would wait for ever beside an idle class. |
| Always plan for as many more as are excluded | Sound, also for holds. But the job waits for them even when they are busy or drained, as bad nodes often are. |
| **Pad the job once they have cost it a start, by as many as are free** | Any nodes that fit it by count then have enough others. Busy, failed and drained ones cost nothing. |

A refused start ends its pass, so no lower job gets ahead meanwhile. So does a padded start, which gives back nodes that the next job may want.
The padding is counted again every 10 s, and is not saved: a new leader learns it as the last did. Charges and caps count only the nodes asked for.

## What it costs

A waiting job may keep its excluded nodes idle, hence the limit of 128. Its expected start can slip when another of them comes free.

That slip is why a hold cannot be padded late. It would need the whole padding from its first quote, in its spares and swaps too. That is not built, so whatever gets a hold is refused.

## How it is judged

Traces take `exclude`, and bit 57 of the explorer's seeds draws it. The audit lets a job be planned as wider by no more than its excluded nodes, and judges delays and idleness for that width.
Planted bugs show that it catches a launch or a prolog on an excluded node, and a job that is never padded. In 480 seeds and six busy traces of 600 jobs it found nothing. By hand, `squeue -o %x` was found empty. By reading, a padded job that a restore's fence held back ended every pass, so nothing lower started for 12 minutes.
