# An audit that takes nothing on the schedulers' word

## Problem

The explorer, the simulator and the benchmark all need one judge. It must catch a broken promise in millions of lines,
and must not cry wolf when a fault fairly delays something. It shares no code with the schedulers, and states the 5 s and
30 s bounds itself.

## Decisions

**Faults extend deadlines, and only those that they bear on.** Each fault line becomes a kind of harm to one group for an
interval. A hold gets longer only while its own scheduler is down, and a lone leader's loss counts for 5 s however long the
process stays away. A lone piece gets nothing, because agents kill it by themselves. Skipping checks near any fault would
have been simpler, but would pass a hold that leaks across a failover.

**Porcupine sees two calls of each kind.** A status storm gives one job thousands of overlapping reads, and a search for
an order among those is exponential. In the model each answer is true for one unbroken stretch, so the first such call to
return and the last to be sent imply all the others. That needs no timeout, so there is no "undecided" verdict. A test
finds one wrong answer among 3,000 overlapping ones. We did not measure the search without this.

**A sampled pass is checked twice.** Planning it again shows only that it follows from its own inputs. The first version
stopped there, and would have passed a child that forgot all usage. Now usage and the queue are also rebuilt from what
clients and agents saw. With the line that charges finished jobs disabled, an hour of Harrowgate failed in 97 of its 153
samples, and the real child failed in none of 152.

**The reference planner stayed a table.** Replanning a pass of 40,000 entries took 27 s. Testing a start's first row
before its window, and beginning after recent entries with the same needs and no greater length, brought it to 2.6 s.
The second is the idea behind the real planner's hints, written separately, and the planner's property test does not use it.

Checking 2 million lines took 9.4 s, and 3.8 s once the status checks ran in parallel (`go test ./internal/lab/audit -bench .`,
on an overloaded machine, without reading the file).

## Wrong guesses

- The audit failed 2 of the first 150 explorer seeds, and we took both for false alarms and loosened two rules. They were
  real. A child showed a running job as `pending` until its agents confirmed, and the record gave a retried submission's
  real start as if it were a promise. The rules went back within minutes, and the child and the record were fixed.
- Three more seeds showed two jobs on one node. The schedulers were right: the record merged agents' shares that ended
  within a second, or paired the wrong start and end. Allowing a second of overlap would have hidden real ones, so the
  record was changed.
- At first a broken appointment was excused by any node that was down, or any job of higher priority that had not
  finished. On a large site one of those is often true. Now the node must fail, or the job must be waiting, after the
  promise was made.
