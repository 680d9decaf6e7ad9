# Order that cannot be kept

These [known issues](../README.md#known-issues) of order and appointments stay. For each, this says what any fix would have to give up, and how far it could still be narrowed. A model made the arguments.
Their tests stay as expected failures.

## A promise that another layout would keep

After a drain or a window, deciding whether all promises can stay is NP-complete, even if each hold has one node. Take any formula of clauses.

1. Each variable has two nodes, *true* and *false*, and one long hold that either suits.
2. Each clause has one short hold, at a time of its own within the long ones. By its feature, it suits the nodes of its literals and one spare node.
3. All can be promised, since the clauses can take the spare in turn. Now drain the spare.

Each long hold leaves one node of its pair free, which gives its variable a value. A clause's hold then has a node just if one of its literals is true. So all promises can stay just if the formula can be satisfied.
A cluster may have 256 kinds of node, which is 127 variables, and any number of holds. The drain is answered on the loop that also gives gos and leases, so the search needs a bound, and unless P is NP a bounded one misses some layout.

[It finds](bugs/bug-039-promises-that-could-be-kept.md) one round of choosing and one chain of moves. A search for two chains would pass today's test, and leave three. A workflow that loses its start keeps its place, and promise 1 lists the cause.

## A stale joint start

A workflow waits for clusters a and b. At some instant a lower job fits on a, before the joint start. In one run nothing else happens, and promise 4 says that the job starts.
In another, a job on b ends just before, too late for any message to have reached a. Cluster a sees the same in both, so it starts the job in both. Asking b first only moves the instant to just after b's answer.

So only a cluster that never lets a lower job have a waiting part's nodes is safe. [That idles them](joint-starts.md) for as long as the partner is full. What can shrink is the lag:
[waiting for fresh joint starts](answering-a-nudge.md#waiting-for-fresh-joint-starts) took such starts from 23 in 1,160 to 7. The reserved start that a knew of is kept.

## A lost order

A pass starts an earlier job on one machine and a later job on another, and the first order is lost. When it sends the second, the scheduler cannot know that. To keep the order of starts it must hear each start confirmed before it orders the next.

Each start would then take a write to the replicas and a round trip, which [we measured](the-slow-agreement.md#the-roofline) as 0.7 and 0.6 ms on one machine. That is at most 770 starts a second, where a cluster [now starts](turnover.md) over 5,000.
A script's launch takes 38 ms of CPU on its node, so 10,000 jobs of one node would need about six minutes to fill an empty cluster. And one silent machine would stop all starts for the 4 s that its order is good for.
The later job has other nodes, and [takes none](bugs/bug-032-overtaken-after-a-lost-order.md) that the plan gave the first.

## An outage at a booked start

One cluster's schedulers are all down from before T until after T + 5 s. There are three things that the booking could do.

| It could | Which breaks |
| --- | --- |
| start at T elsewhere | promise 1: all clusters or none |
| start at T there too, on an order given beforehand | promise 1: a scheduler that is down starts nothing. An earlier go also only moves the moment, unless nodes are named and ordered when the booking is accepted, up to a year ahead |
| start once they are back | [a booking's meaning](../docs/bookings.md): it starts at its time, or fails and frees its nodes |

So it fails, with nothing run and a true reason. A late start could be offered as an option. A workflow with a `begin` time and no booking has that behaviour already.

## A deep gap

The end of a gap is some job's reserved start, which rests on every job before it. We planned the test's queue of 3,782 jobs on 250 kinds afresh after each of twelve changes near its head.

| change | reserved starts that moved | the gap's end |
| --- | --- | --- |
| a cancel, six times | 2,865 to 3,697 | 5 to 38 s earlier, five times |
| a new job of one node and one minute, six times | 1 to 1,804 | from 1 s earlier to 11 s later |

So a plan from before a change cannot be patched, and to start a job by it can delay a higher one, against promise 4. A new plan took 100 to 130 ms, and takes longer in step with the queue.
While changes come faster than that, an exact answer needs them stopped. Submissions, cancels and ends would wait for a whole plan, where the goal for an answer is 50 ms, and again for each plan, since nobody knows beforehand that there is a gap to fill.

That rules out a complete fix at a fair price, and not a narrower bug. The work that ranks ahead gives a floor for the gap's end, so a job that ends well before that could be started with no plan. We did not build it.

## A decoy

Until the cancel, the requests are those of an honest wide job, so promise 4 makes the nodes idle. After it, the owner has run nothing, so by the stated usage their other job ranks first.
[Only another definition of usage](bugs/bug-051-decoy.md) would charge for that, and it would charge everyone who changes their mind.

## Moves are not in order

A hold moves only when all its clusters have room at once. One whose partners could not follow gives up its claim for a while, and a lower hold may move meanwhile.
To keep the order it must go on claiming room that it cannot use yet. We tried that in two lines: `claimsRoom` stayed true while a hold rests or awaits its partners, and no rest lasted over 2 s. The known test then passed.

| | as it is | claims are kept |
| --- | --- | --- |
| node time used by short workflows, where the goal is 96% | 96.5% | 88.7% |
| busy, in two days of Harrowgate at a tenth, seeds 4211 to 4213 | 96.63, 96.85, 96.95% | 96.26, 96.17, 96.01% |
| workflows' mean wait there, in minutes | 172, 98, 163 | 190, 110, 185 |
| new jobs', in hours | 7.4, 6.7, 9.3 | 8.5, 7.2, 10.2 |

So everyone would wait about a tenth longer. That measures one fix, and is no proof. [A rule for only the like workflows of one owner](bugs/bug-4100-moves-out-of-order.md) costs less, and leaves the rest.

## A job that slips into a promise (E70)

A job J is reserved until some time, and a lower workflow W is promised its nodes from then. A silent machine delays J's start by 20 s. Or J is running, loses a node, and needs its whole limit again, as a tester showed for an urgent job (T19-14).

| The cluster could | Which breaks |
| --- | --- |
| start J, and stop it at W's start | J's limit |
| start J, and run W beside it | promise 2 |
| start J, and give W up | promise 1's appointments, on all of W's clusters, for a fault that touched none of W's time. For an urgent J it also breaks "takes no promised start's nodes" |
| keep W | the order of starts, as it does |

The delay has no bound, so no slack avoids the choice. [The third was built](undecided-room.md#slips), and only traded one promise for another. Once W stands, its moving up into the idle nodes makes J's wait shorter.

## A job inside a circle (E78)

Everything needs all nodes of its clusters. On a the order is workflow X, job J, workflow Y. On b it is Y, job K, X. A workflow starts on both at once.
To keep each job in its place, X must start before J, J before Y, Y before K, and K before X. So some job and some workflow start out of order, whichever workflow leads.

To keep the second workflow's nodes from J does not help: J outranks Y, so Y then passes J, or nothing starts. [Three fixes](bugs/bug-1012-job-passes-the-loser-of-a-circle.md) of that kind were built, and let workflows wait half as long as jobs.
