# Admitting requests

## The problem

One loop serves a scheduler's peers and all its users. A user who submits 10,000 jobs, or lists the queue hundreds of
times a second, must delay neither heartbeats nor other users, and whoever is refused must be the one who caused it.

## What we do

Requests wait in a line for each user, and the loop pulls one call from each line in turn, after its peers' envelopes.
We did not try a semaphore in front of one channel. At the 60 µs that a submission cost the loop, 1,024 admitted calls of
one user would put 60 ms in front of everyone else's.

Submissions, lookups, reports and long listings have separate limits, so that a user's `show` does not wait behind their
own batch. Decoding, building and encoding run on the request's goroutine.

## Figures

`BenchmarkSubmit` and `BenchmarkStatus` in `internal/server/launch`: Harrowgate, 40,000 jobs queued on Basalt, nodes turning over.
Three runs each on a 32-core machine that ran nothing else, although its host was busy during two of the runs with 8 threads.

| Threads for a replica | Submissions a second, 256 callers | Leader's CPU for each | Status p99 at 2,000 a second |
| --- | --- | --- | --- |
| 4 | 16,100-19,000 | 195-238 µs | 3.2-3.7 ms |
| 8 | 16,700-25,900 | 238-288 µs | 3.0-8.4 ms |
| 32 | 21,800-24,100 | 268-300 µs | 3.0-3.7 ms |

We kept 8: the best run had it, and hundreds of replicas may share a machine. In a profile the loop was 94% busy and
took a fifth of the leader's CPU, so the loop is the limit, and HTTP/2 most of the cost.

While 200 callers listed the whole queue, 12 to 15 listings a second were served and the rest shed. Other users' p99
was 21-34 ms. Their client shared a process with the storm's, so some of that is its own.

Sixteen command-line clients managed only 470-780 submissions a second. We suspected TLS, but turning off the
post-quantum key exchange changed nothing. Sixteen loops of `tutti version` managed 1,300 a second, so most of the time
goes on starting the process.

## Listings that pile up

One user listed the whole queue about ten times a second, at a 40 ms round trip, and a leader was lost for 1.1 s. Eighteen listings
took 2 to 4 s. They reached the new leader together, all but five were refused, and those came back together a second later.

| Option | Verdict |
| --- | --- |
| A shorter `Retry-After` | It counts whole seconds, and storms would come back sooner too |
| Only a longer line | Each listing waits a round trip for the followers, so a dozen in turn add over half a second to the failover |
| Treat a queue that was short as one user's listing | A new leader does not know, and old knowledge would let 128 long listings run at once |
| A line of 32 while it moves, and eight times the room for a second after a short listing of the whole queue | chosen |

Only the last was tried; [its figures](finding-the-leader.md#losing-every-leader-at-40-ms) are with the failover's. A long queue
is still listed two at a time, and the first long answer ends the widening.

At first, any line whose first request had waited half a second took only four. But an election stalls a line too, and each refusal then
cost its client a second more. That rule now applies only after a long listing.

## What we got wrong

- We limited listings by their kind, and took one user's to be small. A storm of listings for a user with 40,000 jobs could
  run 16 at a time, and the leader reached 2 GB. A listing now counts as long if that user's last one was.
- A large response gave up its place after 250 ms, so that a slow reader could not block others. When everything was
  slow, that let in more without bound. It now gives up only the shared place, and keeps its user's.
- Hundreds of one user's listings could wait, in order. A caller who gave up after a second then got about 10 of 7,000,
  because each was served as it expired. A line that has stopped moving now takes four, and refuses the rest at once.
- A limit of 16 MiB looked like a limit on memory. But an empty piece is two bytes to send and over a hundred to hold.
  Messages are now counted before a request is decoded.
