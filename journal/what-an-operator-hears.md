# What an operator hears, and what a revocation stops

This closes G20, which a model tester found.

## Alerts

The manual's rule for a lost leader was `max(tutti_leading) == 0`. With all replicas gone there is no series, so it was silent in the worst case. Nothing tested it, since it was text in a page.

| Option | Verdict |
| --- | --- |
| A `scheduler` label on each scrape target, and a rule on `up` | Not built. Every site would have to change its scrape file |
| Know a scheduler by the series that it had in the last day | Taken. A second rule on `up` covers a Prometheus that has never seen the site |

The rules are a file in the package. `promtool test rules` makes each fire, and `TestTheAlertsHaveTheirMetrics` checks that real replicas serve every metric that they name. Our first cases all failed, because this `promtool` spaces samples by the evaluation interval unless it is told otherwise.

**Held and unknown jobs.** A count in each state machine would have to follow every change of a ticket and of a node's silence, and a walk at each scrape would hold the loop. The gateway asks for a listing instead, which is already done in slices, and so cannot disagree with `tutti queue`. It keeps the count for 1 s for each 8,000 jobs, as the page does. We did not time it on a long queue.

**The backup's age.** A leader knows when it has sent its rows, but not whether the file was written. So the command tells every replica afterwards, and only of a whole backup. Each keeps the time in a file. A row in the log would outlast more, but a restore would bring back an old one, and it would need a change to three state machines.

## Who submitted a job

An admin could run a script as root, and nothing named them. A line in the leader's log is lost with its machine, so the name is a field of the spec, which the scheduler sets. A key's digest leaves it out, so that another admin can repeat the submission.

## A revoked user's jobs

The manual said that jobs are left as they are. But an admin revokes when someone has left or a file is stolen, and expects nothing more to start in that name.

| Option | Verdict |
| --- | --- |
| Leave them | A thief's queue runs for days |
| Cancel them | The owner's own work is lost with the thief's |
| Have each scheduler hold them when it hears of the revocation | Not built. It would cover a scheduler that is away, but revocations are not in the log, and each job would need its credential's generation |
| Have the command put an admin's hold on them | Taken. It fails, and says so, if a scheduler is away |

It also holds what a revoked admin has submitted for others. We first held running jobs too, so that a requeue would not start them again. The test showed that a running job keeps no hold, so the command prints how to cancel them instead. The test is `TestRevokingHoldsWhatTheUserHasQueued`.
