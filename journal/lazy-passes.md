# Planning lazily without changing the answer

## The problem

Promise 4 is defined by a plan of the whole queue, in rank order. For Basalt's 24,000 jobs that takes tens of milliseconds,
and something changes several times a second. A workflow's answer is due in 25 ms, and a simulated day in 2 minutes.

## Options

**Plan only the first N jobs.** Rejected on paper. A deep, short job could then never backfill, which costs utilisation and
makes the result depend on N.

**Skip every job that cannot start soon.** Also rejected on paper, and it was the first idea. It looks conservative but is
not. A skipped job would have pushed a later one out of the near future, which would have left a third one room there.
Without it the third is planned elsewhere, and a backfilled job can take the room that is really its own.

**Stop when nothing fits now.** Exact, because room only shrinks during a pass. An index keeps the shortest limit for each
shape of job, so the test costs one probe. Alone it is not enough: a small hole that only a deep job fits forces a whole
plan.

**Walls.** A saturated plan soon has an instant with no free node. Nothing runs across it, so whatever does not fit wholly
before it cannot matter to what starts now. That is exact too, and turns a search into one comparison.

The first version had the last two. Six simulated hours of Harrowgate took 49 s. I had expected searching the timeline to
dominate. It was 7%. Walking the queue in rank order was 37%, nearly all of it cache misses: on Basalt, 88 to 98% of the
entries visited were visited only to be skipped, and passes averaged 800 to 3,300 entries.

**A sieve in the walk.** Queues now hold their items side by side, with a length and a kind (the classes, and the size up
to 32). A miss for one job rules out every larger and longer one of its kind, and the walk runs past those inside each
user's queue, adding up their costs without touching the heap. Passes fell to 40 to 110 entries on Basalt. With the fix for
the livelock in `waiting-for-a-turn.md`, the same six hours took 20 s, with the uncoupled run and the audit included.

Skipping is only safe at the top of the account tree. Further down it would charge an account for an item before that
item's turn, and change the order.

## How we know that it is exact

`TestALazyPassStartsWhatAFullPlanWould` compares 1,800 passes with the reference planner, and requires that enough of them
skipped entries and then backfilled. The audit replans sampled passes, skipped entries included. On KTH-SP2, as one user,
the mean wait is 7,932 s. A scratch planner that plans every job at every event gives 7,936 s.

## What is left

A cluster with two classes needs an instant at which both are full. If one class idles while the other has a long queue, a
job that fits now still costs a whole plan.
