# What a rank counts of work that has not run

Three bugs had one cause. A hold ranked before its owner's earlier jobs, [and could move ahead of them](bugs/bug-1101-hold-passes-its-owners-jobs.md). It was in the usage that `tutti share` showed, but
[not in that which ranked](bugs/bug-700-holds-not-counted.md) the entries before it. And an entry that could not start [still counted against its account](bugs/bug-706-far-begin-demotes-an-account.md).
Four earlier fixes had failed. Two of them counted holds sooner, and so a promise reordered the very jobs that it had been placed behind.

## The rule

A promise changes no rank. A hold ranks and counts as it did while it waited, and `tutti share` leaves it out of usage. That changes a definition: a hold used to count as a running job does.
An entry that cannot start soon counts against no account. A workflow with no joint start is now such an entry.

## What a job for next month costs its owner

Keeping a hold in its place had failed once, because its owner's earlier job for next month then counted against it. Take such jobs F1 and F2, their owner's later job N, and the job X of a user who has used a little more.
We want X before F2, so that users take turns, F2 before N, by submit time, and N before X, by usage. No order has all three. We reasoned through these, and built only the last:

| Far jobs count against their owner's | What goes wrong |
| --- | --- |
| later jobs, as before | One job for next month costs all the owner's later ones their rank. A promised workflow would now suffer that too. |
| nothing | A light user's array for tonight reserves every node ahead of all others, and the cluster drains all day. |
| other far jobs only | N passes F2, and can delay it. That is the first bug again, for an array. |
| later jobs, but for the first far one | An owner of several far jobs ranks as before, less one job. Nobody else is harmed. |

## Ties between accounts

A spared entry counted one node-second, because skipping and narrowing need the ranks of an account's entries to rise. With none they need not: the next entry has the same standing, and may be older.
We thought of carrying each account's highest rank so far through the walk, and of having narrowing give up at a tie. Either leaves the spared entry holding back its account-mates.
So the token went the other way. A spared entry stands a few of the smallest steps of a float before the next one, and all that count are exactly where they would be without it.
A test compares the walk with a slow order of only those. What is left is that a spared entry itself wins a tie between accounts that are exactly level and have used something.

## What it cost

The `fairness` tests, with this change alone. Waits are in minutes, and each is one run.

| | before | after | uncoupled |
| --- | --- | --- | --- |
| a busy user's workflows of 1, 8 and 64 nodes | 618, 846, 1,290 | 620, 846, 1,290 | 620, 852, 1,308 |
| a newcomer's workflow in three floods | 9.5, 27.8, 8.4 | 9.5, 27.9, 8.4 | 11.0, 23.8, 3.1 |
| 400 workflows on three full clusters | 226 | 244 | 239 |
| utilisation there, in % | 97.7, 97.5, 97.6 | 97.5, 97.5, 97.5 | 98.4, 98.4, 98.2 |

The workflows of the third row had waited less than their pieces would, perhaps by jumping their owners' queues. Together with the site's order it is 240.

One scenario broke, and showed a bug that the jump had hidden. A workflow for a cluster that had just died held back lower ones for 25 s, and the test's got past it only because they had the same owner.
The parent now gives such a workflow no joint start once the link has been closed for 2 s.

## The two highest priorities

They ranked alike, because a booking that had lost its holds needed the top value of 32 bits. A planned priority now has 64. Such a booking that an older release saved
reads as the highest admin priority, until the parent names it again.
