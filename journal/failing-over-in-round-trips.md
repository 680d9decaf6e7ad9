# Failing over in a few round trips

## The problem

With a leader killed, the slowest answer took 0.33 s at 400 workflows a second, and over 2 s at 6,400. The limit on one machine is about 15 ms: six round trips and four synced writes.

## Where the time went

These are ms on an idle machine with 32 cores, old and new in turn, on seeds 7101 to 7103. Elections and starts are timed from when the followers saw the connection close. Answers are timed from when each request was due.

| | 2c5ccf3a | now |
| --- | --- | --- |
| **the parent's leader, at 400 a second:** elected | 159–188 | 3 |
| serving | 163–192 | 7–13 |
| slowest answer | 299, 338, 365 | 114, 136, 148 |
| **Basalt's leader, at 6,400 a second:** elected | 138–157 | 3–5 |
| serving | 165–182 | 26–29 |
| slowest answer | 523, 667, 912 | 186, 186, 199 |
| **then the parent's:** elected | 65–92 | 3–8 |
| serving | 75–105 | 17–32 |
| median answer, of those due in the first 150 ms | 357–392 | 230–305 |
| slowest answer | 1,914, 2,075, 2,088 | 453, 525, 655 |

On seeds 8201 to 8203, which nothing was tuned to, the last row was 1,976 to 2,268, and is 443 to 514. Turnover on three clusters was 2,956 to 3,150 a second, and is 3,073 to 3,121.

## The changes

**Knocking.** A follower whose connection closed waited up to 250 ms, in case the leader only had to connect again. Now it dials the leader's port. If nothing listens, the next in turn campaigns at once.
A pre-vote that comes just before the other follower's own news is kept and taken again, and a campaign that waits for a write begins as that ends.

To campaign on the closed connection alone would save one round trip more. But a firewall that resets a live leader's connections would then unseat it. With the knock, a majority must have lost the leader, and one must have found its port shut.
No timer for silence has changed, so load, slow disks and distance bring no election that they did not before. All 12 runs at 6,400 a second had the least number, seven.
`TestOneFollowersWrongWordDoesNotUnseatALiveLeader` gives false news 90 ms apart and on disks of 0.4 s, and `TestAKilledLeaderIsReplacedInAFewRoundTripsAndWrites` bounds the true case.

**Holding calls.** During an election, each waiting call asked all replicas in turn, every 25 ms. A replica that has just lost its leader now keeps calls for up to 300 ms, and answers as soon as it knows the next. The Go client follows a new name with no rest.
Agents and other groups needed nothing, since a new leader greets them on connections that are already open.

**The long tail.** The 2 s were not the planner's first pass, as we had guessed. Their calls were all due just *before* the kill. Those submissions had been saved, so their retries named workflows that the new leader had loaded.
Such a workflow begins no round until the walk of each of its links has come to it. Walks go by id, so the newest came last, and the call ran out its patience of 1.5 s. A retry is now reconciled at once.

**Asks during the walk.** A child's new leader plans nothing until the parent has named all waiting parts, so that no lower job takes their nodes. Asks waited too. Past 8,192 parts, they now get a rough estimate at once.
The cost is that a workflow which could be promised in that moment is told that it waits, and is promised after the first pass.

**Congestion, which lost.** The walk writes its messages as fast as it can, into the same session as asks and gos. We had it give way while over 4,096 were unacknowledged ("Have a walk give way on a congested link").
In one run each on four overloaded cores, the slowest answer fell from 1.3 to 1.0 s, but the walk went from 1.6 to 4.2 s. On the idle machine it gained nothing, so it is removed.
One part stays: a child dropped the parts that had not been named within 5 s, and now waits for as long as names keep coming.

## What each gains

These are the slowest answers in ms at 6,400 a second, on seeds 7101 to 7103. Each pair of rows that ran in turn is marked with a letter. The two changes of the third row were timed together, but each bears on only one column.

| | Basalt's leader | the parent's |
| --- | --- | --- |
| 2c5ccf3a (a) | 523, 667, 912 | 1,914, 2,075, 2,088 |
| with knocking and held calls (b) | 454, 567, 607 | 1,752, 1,791, 1,815 |
| with asks answered in the walk, and retries reconciled at once (b) | 164, 208, 216 | 446, 461, 498 |
| with a walk that gives way (a) | 186, 186, 199 | 453, 525, 655 |

The other figures here, and the manual's, are from before that last change was removed.

## What stands in the way

Serving begins within 32 ms of the close, but the first answers come 100 ms after the kill at 400 a second, and later at peak. The old runs suggest why: a leader of 1.5 GB was replaced 65 to 92 ms after its close, and one of 0.3 GB after 160 to 190.
So the followers' timer for silence had been running for about 100 ms more before the larger one's sockets closed. Linux frees a dead process's memory before it closes its files. We did not time that directly.

At peak the backlog then takes about a second to drain, beside a walk of 100,000 workflows. A child still gives up waiting for the names after 1.5 s, which a starved parent can exceed.
Its first pass after that is one batch, of 40 to 370 ms on four overloaded cores. On the idle machine no batch took the 250 ms that would be logged.
