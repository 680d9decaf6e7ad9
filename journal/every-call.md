# One benchmark for every call

**The problem.** Testers, which are models, kept finding one more call by which a user could unseat a leader. Each fix covered that call, and the next feature escaped it.

**The design.** `internal/lab/calls` has a load for each call, at the largest input and rate that one user is allowed. A test fails if the API has a call with none.
`benchmarks/every-call` plays them on real processes, with 100,000 nodes and 400,000 queued jobs, and kills the leader halfway. Meanwhile another user submits 20 workflows a second that could start at once, and 4 with promised starts.
That user has nodes that nobody else fits, so any wait is the schedulers' doing.

CI plays the same loads in the simulator. It allows a batch 6,000 rows and messages, with arrays of 8,000 tasks, and wants every promise kept through the kill.

| Option | Verdict |
| --- | --- |
| A trace for `tutti bench` | A trace has no line for half of the calls, and the audit of a million jobs would take longer than the load |
| The Go client for the load | It divides large batches, and has no method for some calls. So the load posts its own requests, and only the other user has the client |
| The longest batch from the log | That names only those over 250 ms. The leaders now keep a histogram, so the figure is a bucket's bound |

Counting rows and messages misses a step that only computes. Two such were found by the real processes alone: the reservations and the drain below.

## What it found

These are single runs on four cores. Each fix was measured by itself, since no two share a load.

| Load | Cause | Longest batch before | After |
| --- | --- | --- | --- |
| 240 recurring reservations | Each change laid 130,000 slots, and copied the plan once for each reservation | under 1 s | under 0.1 s |
| A drain or a window over 8,000 promises | Each hold that had no room looked through all the others, twice, outside the budget for shifts | 0.9 to 1.0 s, and an election | under 0.2 s, and none |
| Signals to 20,000 running tasks | Not sliced | 0.4 s, by a tester's count | under 0.1 s on an idle machine |
| Submitting an array | The counter of ids was saved once for each task | 8,008 steps | under 6,000 |
| Four batches of 10,000 keys | The search on the other schedulers had 20 s in all | 43% refused as unavailable | none refused |

## At full size

This is one run of each at the commit "Add a benchmark of every call at its largest, beside another user", for 5 s. Two sites ran side by side, on 16 idle cores each.
Rows with a star are from a second run, at "Set an array's tasks aside without describing each". Half of that run waited for the host's cores, and is left out. Its worst start took 10.7 s, in the ensemble.
Pairs are from before the kill and after it, in seconds. **No promised start was missed, and no load caused an election.**

| Load | Longest batch, under | Peak MB | The other user's slowest answer | and start |
| --- | --- | --- | --- | --- |
| Cancel | 0.05, 0.1 | 1373 | 0.06, 0.20 | 0.12, 0.38 |
| Change/cancel * | 0.05, 0.05 | 2957 | 0.39, 0.59 | 0.42, 0.97 |
| Change/hold * | 0.05, 0.05 | 3288 | 0.38, 0.54 | 0.40, 0.87 |
| Change/ids | 0.1, 0.2 | 2900 | 0.64, 0.72 | 0.67, 1.10 |
| Change/limit | 0.025, 0.2 | 3311 | 1.51, 1.51 | –, 13.37 |
| Change/release * | 0.2, 0.05 | 3272 | 0.15, 0.58 | 0.18, 0.85 |
| Change/workflows | 0.05, 0.05 | 1071 | 0.15, 0.61 | 0.18, 0.62 |
| Details * | 0.05, 0.1 | 938 | 0.07, 0.11 | 0.08, 0.23 |
| Drain | 0.2, 0.1 | 989 | 0.22, 0.15 | 1.02, 1.09 |
| Events | 0.01, 0.025 | 929 | 0.03, 0.14 | 0.04, 0.21 |
| Follow * | 0.05, 0.1 | 913 | 0.16, 0.14 | 0.10, 0.26 |
| Get | 0.1, 0.1 | 1003 | 0.20, 0.20 | 0.23, 0.26 |
| Get/array * | 0.2, 0.2 | 1144 | 0.12, 0.54 | 0.14, 1.03 |
| History | 0.05, 0.1 | 1069 | 0.05, 0.10 | 0.06, 0.24 |
| List | 0.05, 0.1 | 1065 | 0.04, 0.11 | 0.06, 0.25 |
| List/workflows * | 0.05, 0.05 | 1012 | 0.07, 0.19 | 1.05, 4.87 |
| Maintain | 0.2, 0.025 | 979 | 0.29, 0.07 | 1.99, 0.12 |
| Nodes | 0.05, 0.05 | 938 | 0.13, 0.15 | 0.16, 0.31 |
| Partners * | 0.025, 0.05 | 878 | 0.04, 0.10 | 0.04, 0.11 |
| Plan * | 0.1, 0.1 | 996 | 0.10, 0.11 | 0.99, 0.77 |
| Reserve | 0.1, 0.1 | 798 | 0.09, 0.17 | 0.15, 0.22 |
| Retry | 0.05, 0.025 | 931 | 0.13, 0.13 | 0.17, 0.19 |
| Route | 0.01, 0.05 | 960 | 0.02, 0.13 | 0.03, 0.22 |
| Share | 0.1, 0.1 | 1016 | 0.19, 0.53 | 0.35, 1.00 |
| Signal | 0.1, 0.5 | 1102 | 0.09, 0.52 | 0.13, 0.93 |
| Status | 0.2, 0.1 | 943 | 0.23, 0.20 | 0.32, 0.44 |
| Status/dead-rack | 0.05, 0.5 | 864 | 0.05, 0.48 | 0.05, 0.66 |
| Submit | 0.1, 0.1 | 927 | 0.22, 0.25 | 0.23, 0.56 |
| Submit/arrays | 0.05, 0.05 | 2076 | 0.05, 0.12 | 0.07, 0.22 |
| Submit/ensemble | 0.05, 0.1 | 911 | 0.15, 0.20 | 1.09, 5.07 |
| Submit/scripts | 0.05, 0.05 | 1072 | 0.06, 0.15 | 0.09, 0.31 |
| Submit/workflows | 0.1, 0.2 | 853 | 0.25, 0.56 | 0.46, 2.09 |
| SubmitBatch | 0.2, 0.1 | 968 | 0.12, 0.15 | 0.16, 0.32 |
| Update | 0.025, 0.05 | 1769 | 0.06, 0.24 | 0.12, 0.35 |
| Update/requeue * | 0.1, 0.2 | 891 | 0.25, 0.25 | 1.49, 0.47 |
| Usage | 0.025, 0.05 | 858 | 0.02, 0.11 | 0.03, 0.17 |
| Visit | 0.1, 0.2 | 971 | 0.22, 0.41 | 0.23, 0.57 |

The goals were 0.2 s, and 0.5 s in a failover. The loads that miss them fall into four groups:

- **1,024 small calls at once** bring the other user to 0.2 s. We did not trace that.
- **Large changes** are [described apart](setting-jobs-aside.md).
- **Thousands of workflows that ask or change at once,** as in an ensemble or after a drain, cost 1 to 5 s. The slow workflows' histories show that each was put off with a rough estimate, and promised seconds later.
  By the code, a pass must reach a part within one slice, and thousands of users' first jobs rank ahead of this one. After that only a long pass can find its turn, and such a pass is given up whenever the queue keeps changing.
- **An urgent array** is the worst case of that, since all of it ranks ahead. On four cores, with 10,000 jobs queued and no kill, 3,333 tasks over 20,000 victims kept the other user from a new start for 28 s.
  We removed a search through every victim's end for each task, which was a quarter of the loop's time, and bounded the urgent holds that seek a move in one pass, so that about 90 can. The wait was then 31 s, since the quotes for moves took up what was freed.
  At full size it was not measured: the one run had not ended after 80 s, on a crowded host.
  "Try cheaper looks at the victims of urgent holds" goes after two more costs in the profile. Neither of its runs ended, both on crowded cores, so it was taken back.
