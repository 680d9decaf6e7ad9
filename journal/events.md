# Telling readers what happens

## The problem

Nothing told a program of a change. A model tester drove an ensemble with 35 lines of TLS, failover and polling, and missed `running` for half of its jobs.
`tutti wait` asked for each job up to every 2 s. We wanted a stream that loses and repeats nothing through a failover, and that a slow reader cannot hold up.

## Where events are kept

Only the last option was built. The others were weighed against the code.

| Option | Verdict |
| --- | --- |
| Read the jobs' histories, by time | A history is trimmed to 32 entries, a cluster's is put together only when it is asked for, and a late end rewrites it. Times come from several clocks, so no time is a safe cursor |
| Derive them from the Raft log | It is cut at 64 MiB, which is seconds on a busy site, and it has rows, not changes |
| A row for each event | Three more keys for each job, where a busy batch ends hundreds of jobs |
| **A row for each batch, in an archive table** | Two rows a batch. It is saved with the change itself, so "exactly once" needs no protocol, and a new leader loads nothing |

A position is an epoch and a count. The count alone would go wrong after a restore, once the new life had come as far as the old. The epoch is made from the
time, and not drawn: a draw would have changed every seed of the simulator. A restore clears it, and data that has gone back begins a new one.

A cluster saves no start in a job's own row, and we were to add no state to a run. Its `started` comes from the batch in which the fleet saves the run's start, and
a new leader takes a loaded start as told. The explorer compares every finished job's events with its history, in each seed that plays faults without a `keep`.

## Serving them

The scheduler answers one call for all followers. That call waits for the next event, and returns a view of the last 32,768, which never changes. The gateway's
goroutines filter and encode from it. A follower that stalls holds one page, and when it returns it reads the disk, two readers at a time and off the loop.

A Connect stream gives its errors with the status 200, and the client tells a scheduler's word from a broken connection by the status. We did not teach it a second way.
The client always makes a plain `Events` call first, which finds the leader or the refusal, and takes any end of the stream only as a cue to make that call again. The Python client does the same.

`wait` still asks for the job, but only when an event names it. So a restore, an expired cursor or an array needs no case of its own: when the stream cannot say what has changed, it looks at everything.
Two things have no event, and are looked at each second: a state that is unknown, and a partner's guest, which has no history.

## What we got wrong

- The explorer's first judge took "started its script again" for a start. That is a replaced node within one attempt, and five seeds with scripts showed it.
- Our first cursor could hold "now" for a scheduler that had not yet answered. Resuming from it would have lost events in silence, so `now` needs every scheduler.
- The extra rows moved the timing of seed 4788817341729211160. A job then completed, its dependent ran, a restore brought the first back, and an admin released it to wait again.
  The audit excused a predecessor that a restore had left held, but not one that was then released. It now does, if the agents saw that one complete.

## The Python client

It had to be thin, so each rule of the Go client was either moved or left out.

| Rule | Where it went |
| --- | --- |
| Which scheduler takes a job, and the form of a drawn key | The new call `Route`, which any replica answers with no leader. It costs each submission a round trip |
| Looking for a chosen key on the whole site | The scheduler already did that for bare calls |
| What a retry submits | The new call `Retry` |
| Finding the leader, and whether a try may have had an effect | Written twice. No server can do it for a client |
| Reading output on a node | It runs `tutti output`. The tether is a protocol of its own |
| Revoked replicas | Left out, and the manual says so. Python's standard library cannot check the signatures |

A retry is a new job, and not the old one revived. A finished job never changes, and dependents, bills and the stream all rest on that. Its key is made from the old id, so a program
that is run again finds the same retries. [Our first version retried too much](bugs/bug-T53-retries.md).

## Notices

A notice is a row that is saved with its event, and deleted after the program has succeeded. We first meant to run the program from a position in the events. But one bad address would then
stop all others, and events expire. Rows in a live table would have been loaded by each new leader, a million of them after a day of a broken mailer. So they are two queues on the disk, one for those that have failed.

`soon` makes a start fixed. Letting it move while ten minutes were left would have needed every cluster to know the rule, or they would keep room for moves that the parent refuses. It would also gain little,
since most starts are promised within five minutes. So `soon` does not by itself give ten minutes. Delaying the first start to give them is the next thing to try. The simulator runs no program for notices, so the explorer does not reach them.

## Suggestions

`plan --suggest` asks the ordinary `Plan` about changed copies of the job, and halves the range of each amount. That is about ten questions in a row. One question inside the planner would be faster, but would be a second estimate that could disagree with the first.

## Figures

These are single runs on about ten cores of a machine whose load was between 190 and 340, so they are upper bounds. The large site is Harrowgate with a million tasks queued on one cluster. Times are seconds.

| | Small site | Large site |
| --- | --- | --- |
| `events --json`, all | 0.08 | 6.7, for a million lines |
| `events --json --me` | 0.06 | 0.15 |
| `wait`, for a script that exits at once | 0.26 | 0.35 |
| `retry` | 0.06 | 0.04 |
| `plan --suggest`, with two pieces | 0.12 | 0.06 |
| Python submits 200 simulated workflows in turn, and has all their ends | 5.3 | 3.3 |

In `benchmarks/followers`, 2,000 readers each had connections of their own to a site with one cluster, and 100 more had stopped reading. Over 15 ends, the last reader heard
130 ms after the cancel was sent in the median, and 209 ms at worst. That site was otherwise idle.

**On Harrowgate the same run failed twice.** The 2,100 readers need 10,500 connections, from one process on the site's own starved cores, and had not all begun after 60 s and 150 s. The replicas logged handshakes that timed out.
We think that slow calls set off each client's search for another leader, which added handshakes. We did not confirm that, and it should be repeated with the readers on another machine.

The cost to turnover was timed on the commits just before and after a1148664, in turn, with one-node jobs that end at once, for 10 s each on the same crowded cores.

| | Before | After |
| --- | --- | --- |
| Jobs finished a second | 6,729, 7,239, 4,670 | 6,812, 6,463, 4,626 |
| The leader's CPU for a job, µs | 214, 195, 213 | 221, 219, 221 |
| Its bytes written for a job | 2,310, 2,341, 1,990 | 2,764, 2,817, 2,262 |

So events cost the leader 3 to 12% more CPU, and 14 to 20% more writes. The change in the rate is within the noise of that machine.
