# Users' limits, and getting figures out of the cores

These were weighed on paper, and only the chosen ones were built.

## Where a quota is checked

The gateway sees a request first, but only the scheduler knows whether its key has been used. A client whose reply was
lost must get its job back, even if that job filled the quota. So the check comes after the key's lookup.

The natural code, `resource_exhausted`, was taken: inside a batch the client reads it as overload, and tries until its
deadline. A full quota is `failed_precondition`. It is still not like other refusals, because it need not have met an
earlier try, which may yet land once there is room. So after a try that is in doubt the client reports "unknown".

## The defaults

Lines that take turns already keep one user from delaying others ([admission](admission.md)), and an upgrade must not
refuse work that ran before. So the defaults are only backstops: a million jobs, the largest queue that has been
measured, and 20,000 requests a second, about what one scheduler can save. An admin's credential has no rate limit, as
it may speak for many users, or be needed to stop one. A batch is one request, since the quota bounds its jobs.

With `max_rate = 500`, curl sent 20,000 submissions through a follower in 4.9 s. 2,923 were taken, the rest got 429,
and the queue then had 2,923 jobs.

## Figures from code that does no I/O

| option | against it |
| --- | --- |
| cores set gauges as they go | work in every batch, and a deposed leader goes on showing its last figures |
| a scrape is a `Status` call | followers give nothing, nor does a group without a majority, which is when it matters |
| read the record's witnesses | they ride in the Raft log, and turn on the sampling of passes |
| a scrape asks the loop, between batches (chosen) | it waits for a slow batch, which is also what `/health` should notice |

Start skew and rounds are events, gone by the next scrape, so the parent tells an observer that outlives its terms.

Prometheus 2.34 scraped all 15 replicas of Harrowgate with 40,000 jobs queued, each in 6 ms or less, with the
configuration and rules cut from the manual. Stopping two of a cluster's replicas set off the three alerts that it should.
`promtool check metrics` had no complaint. `tutti version` took 7 ms with the collectors linked, and 8 ms before.
