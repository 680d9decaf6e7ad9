# Who ended a workflow, and whether it runs again

## The problem

When one piece ends badly, the parent must choose between failing the workflow and running it again. A wrong choice
either reruns a program that has already failed and left its output, or fails a job for the site's own fault.

The plain rule is to act on the first bad report. Following the cases through on paper showed that the order of reports
says little about the order of events:

1. A piece fails while the parent is down. Its partner's lease runs out later. The new leader may hear from the partner's
   cluster first, and would requeue a workflow that had failed.
2. A node dies. The partner's program sees its connection reset and exits with an error, long before anyone misses the
   node. The workflow would fail, where it should be requeued.
3. The obvious repair is that any lost piece means a requeue. But a piece that fails at launch makes the parent release its
   partner, perhaps before that one has started. "Not started" would then requeue the workflow, for ever.

## What we do

The first bad report only stops the attempt. The verdict waits until every cluster says that nothing of the attempt is
left, which a requeue has to wait for anyway. It then blames the piece that ended first, by the agents' times:

| Outcome | Counts as having happened |
| --- | --- |
| failed, timed out, lease ran out | when the piece ended |
| node failure | before everything, because it is noticed late |
| not started | before everything, because its partners ran alone |

A test gives eight pairs of reports to the parent in both orders, with a change of leader between them.

The price is that `failed` appears only when the partners are gone, up to the 5 s kill grace later. Until then the reason
says "stopping".

At first, "not started" counted from the end of the start window, so that a failure at launch came before it. That judged
one case against the user: a program that gave up on a partner that never started. Explorer seed 1019124 then showed a piece
failing half a second into its partner's failover, which cost the partner its start. Now the parent releases nobody for a
failure until every piece has started or the window has closed. So "not started" is never its own doing, and can come first.

A cancel is the exception. It is final at once, and the workflow leaves memory even if a cluster is out of reach. The
parent needs no list of owed releases, because it releases every attempt in an inventory that it does not know.

## Silence after go

We considered stopping an attempt whose starts are not all reported by the end of the start window. It would free the
nodes up to 15 s sooner. But both pieces may be running well behind a slow failover, or may have completed already. The
first lease already keeps the 30 s promise, so the parent waits. On real processes a lone piece that ignores SIGTERM died
25.0 s after T.

## Checking the gate with a model

The first Promela model carried reports in channels, and allowed one fault. It had over 18 million states, and took 77 s.
With two faults it had not finished after 100 s.

| Model | States | Time |
| --- | --- | --- |
| Reports in channels, one fault | over 18,000,000 | 77 s |
| A report is a copy of the child's state; the parent's memory is cleared when it leaves the attempt; two faults | 1,204,162 | 3.6 s |
| The same with any number of faults, on either link | 825,932 | not timed apart |

We had assumed that a fault budget would keep the search small. It made it larger: the counter tells apart states that are
otherwise equal. The model found no violation in the design, and catches each of ten planted bugs.
