# Bounding a child's longest batch

## The problem

No input may delay a heartbeat, an arming, a go or a lease by over 20 ms. On 28 machines, naming a piece of 99,000 nodes took one batch of 220 to 500 ms. We read
every loop in `child`, `fleet` and `planner` whose length an input chooses, and wrote `BenchmarkLongestBatch` to play the worst of each. It drives a real child and
100,000 real agents in virtual time, and takes each batch's CPU time with the encoding of its rows and messages. Raft and sessions add some microseconds for each of those,
so a test also bounds their counts. The known miss turned out to be one of the smaller ones.

## The roofline

A share costs about 3 µs to make and encode, and a hold 30 µs to arm, so a batch of 5 ms has room for some hundreds. Taking nodes from the pool cannot be sliced, since the plan
must see them go at once. That is a few passes over 100,000 numbers, or about 5 ms.

## What was done

The figures are in ms. "Before" is one run on a crowded machine, which may double it. "After" is three runs just after 68c9151 on 32 idle cores, with the nine surges side by side.
We take the outliers to be batches that had to help a garbage collection, but did not trace one.

| step | before | after | what changed |
| --- | --- | --- | --- |
| a piece of 99,000 is named, armed and started | 320 | **33**, 14, 12 | bundles |
| a job of 100,000 starts | 300 | **40**, 15, 19 | bundles |
| one of 50,000, where every third node is down | 213 | 20, **21**, 19 | bundles |
| a tenth of its agents are given up on | 123 | 14, **27**, 13 | a review goes in slices |
| they return | 534 | 8, 12, 8 | no search of the lost shares |
| 250 jobs of 400 start | 763 | 14, 9, 7 | the slice is the batch's |
| they are cancelled | 88 | 11, 10, 6 | the same |
| an ensemble of 20,000 is armed and started | 2,828 | 18, **24**, 17 | 128 in a batch, and no search of the holds |
| its link's lease ends | 221 | **23, 22, 20** | a timer for each hold. A batch fired 512 timers then, and 256 now |
| a million jobs reach their begin time | 776 | 5, 6, 7 | timers of their own |
| they are listed | 277 | 8, 5, 5 | only the 65 newest need a look on the loop |
| `tutti share`, with 10,000 users | 36 | 9, 8, 13 | it counts blocks of jobs |
| a finished array of 20,000 is listed | 46 | 2, 2, 2 | the archive is read in slices |
| a million waiting parts are withdrawn | 1,579 | 2, 2, 2 | kept in order of last mention |
| 1,000 jobs with a priority, on 250 kinds | 150 | 6, 4, 4 | a trial in the background |
| all nodes are drained | 99 | **116, 57, 68** | |
| a window on all, on half | 111, 102 | **28 to 32, 60 to 110** | the pool stays if the lots do |
| the parent reconnects to 20,000 holds | 42 | **25, 34, 29** | |
| a new leader starts with 100,000 running | 920 | **319, 426, 300** | its reviews go in slices |

The other steps took 2 to 22 ms, but for outliers of 28 and 41 while a million jobs and parts were queued.

**A wide run.** Three designs were weighed, and the last was built.

- *Make all shares at once, and save them later.* Making them alone takes some 30 ms.
- *Derive shares from one row with the run's nodes.* It saves a third of the writes, but a share that is swapped or ends then needs a tombstone.
- **Bundles.** The first 512 agents get shares, and the rest go into rows of 512 that look like shares. Draining, dividing into lots and loading all treat them as such, so a new leader
  simply goes on splitting. A host list is written from names that were split once, and long lists of nodes are sorted by a bitmap.

**Many runs.** A slice was a limit for each run, so 250 runs of 400 agents had none. It is now the batch's.

**Kept nodes** are given back in slices, and no pass runs meanwhile. Otherwise a lower job would take the first of them before their own job was requeued.

**Holds that yield to a priority.** That takes up to four plans of 512 entries, at 50 µs each if they span 250 kinds. Planning fewer would have narrowed what a priority means, so a costly
trial runs on copies in the background, and a hold that has changed meanwhile is left for the next.

**Agents' messages** were taken 2,048 at a time, which the 28 machines showed as batches of 20 to 50 ms. They are now taken for 4 ms.

## What failed

The first version began to arm a piece while it still had bundles. Orders to arm pause while 16,384 are unanswered, and it counted the shares that nobody had asked yet, so it paused for good.
The random test of faults passed, with slices of one and two agents, because its runs are small. Only the benchmark was wide enough, and a test now is.

A second reading found two faults that slicing had brought. A lower job could start while a trial was in the background, and a run whose review was left for a later batch
was still shown as running. Starts now wait for the verdict, and silence shows at once.

## What is left

- **A drain or a window** that covers most of 100,000 nodes. Its cost is spread over six passes through the nodes and runs, and each must be one saved change, with the holds refitted.
  Slicing would let a failed leader leave half of a drain, to save an admin's rare command some tens of milliseconds.
- **A new leader's start** with 100,000 running jobs. It has no sessions yet, and another goroutine sends its heartbeats, so this only lengthens the failover.
- **The inventory** of 20,000 holds is one message.
- The roster of a script on very many agents is one message too. We did not measure it.
