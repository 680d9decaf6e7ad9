# A ledger for bills and searches

## The problem

`tutti usage` fetched every job of its period, and added them up in the client: 10 s and 1.3 GB after 1.8 million jobs. One user's `history` read every job of the period too.
The floor for a bill is its lines, a few thousand. That for a search is one read for each job that it finds.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| A total for each owner and hour, changed at each end | A read and a write at a random key for each job. A period may begin at any millisecond, so its edges still need the jobs, which may have expired |
| Index rows by time and by user | Two more rows for each job, one at a random key. A bill still reads them all |
| A log of charges, under a tree of sums | Chosen |

A page has 256 postings, and a sum covers 64 sheets. Each sheet knows its range of times and ids, and each line of a sum has a bit for each sheet below that adds to it. So the one tree is also the
index by user, account and time. It goes by count and not by date, so it needs no order: an upgrade posts old jobs by id, and a clock that is put back only widens a range.

A job's end writes one row of about 70 bytes, to one of 256 keys that are used again, in place of the old mark. Rewriting the open page would have cost 2 KB for each batch.

Whoever archives a job says nothing of charges. The ledger compares the new row's with the old row's, and posts the difference. So a path that changes a charge cannot miss the bill.

While old jobs are being posted, searches and bills are refused as unavailable, and clients repeat them. Answering from both places would need a second path that runs once in a site's life.

## Figures

A stopped replica's store was filled with finished jobs of 1,800 users, dated at 44 million a year, and the scheduler then posted them as after an upgrade. These are whole commands,
on 4 cores of a crowded machine. Those with a range ran three times, and the rest once.

| | 2 million | 20 million |
| --- | --- | --- |
| posting them | 11 s | 104 s |
| `usage` for a year, which has them all | 27-36 ms | 29-37 ms |
| `usage` for 12 days, with both ends among the jobs | 83-97 ms | 102-121 ms |
| an average user's `history` for a month | 76-96 ms, 1,117 jobs | 135-192 ms, 2,069 jobs |
| the same by `sacct` | 82-97 ms | 157-165 ms |
| `sacct` for a month that is four months back | | 195 ms |
| the busiest user's month | 0.85 s, 47,034 jobs | 1.57 s, 85,397 jobs |
| the replica's memory at most | 133 MB | 151 MB |

A search costs what it finds, so one of over about 50,000 jobs takes more than a second.

A site of 500,000 jobs with scripts, written by the last release, was killed twice while it posted them. It answered 3.5 s after its first start, with the same bill and the same
history for one user. With `keep`, they then expired in 25 s, and the store went from 2.3 GB to 191 MB. The bill was the same, byte for byte.

A sum has a line for each owner and set of clusters. Past 65,536 it has none, and readers go down a level. A parent whose users pick freely among 100 clusters would come to that. We have not timed it.
