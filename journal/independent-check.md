# The independent check

This check is model-made: a language model that wrote none of Tutti's code listed the promises, wrote its own drivers and
checkers, and ran them. No person has reviewed it. Its checkers share no code with `internal/audit` or `internal/record`,
and are not in this repository.

## The promises, and what was held against each

| Promise | Checked as |
| --- | --- |
| 1. Together or not at all | Each piece starts within 5 s of a T that is in the history. A lone piece is dead, and a hold released, within 30 s. Partners of an ended piece end within 30 s of when they can be told. |
| 2. One job on a node | No two scripts, runs or armed holds share a node. Attempts do not overlap. A completed job runs again only if its agent was lost. |
| 3. Nothing lost | Every acknowledged job and cancel is there at the end. One key makes one job, and one id names one. "Nothing changed" is true. Replicas, and a site after a power cut with one bad disk in each group, recover by themselves. |
| 4. Rank order | No job overtakes a like job of higher priority, or its owner's earlier one. Three orders worked out by hand, one through four lost leaders. |
| 5. True answers | No job goes missing, or stops being finished. States agree with the runs. Listings are whole. A group without a majority does not answer, nor the parent about a cluster out of reach. |
| Appointments | T only moves earlier, and is kept unless a stated excuse applies. One lost scheduler process costs no start, and under 2 s. A listing storm delays neither starts nor other users. |
| The manual | Begin times, limits, node attributes, a fresh rendezvous, the record's format, `--trust-disk`, and a ten-minute outage. |

## Method

**From outside.** `tutti up` started four small clusters. The Go client, the command line and plain HTTPS submitted, retried,
cancelled, polled and listed about 330 times a second for 150 s, often giving up early so as to lose replies. Each script wrote
down its own start, nodes, heartbeats and end. Processes were killed, paused, wiped and rolled back, aimed at T: one scheduler at
a time in one run, and in another whole groups and agents, all groups at once, ending in a power cut.

**From records.** Seven hand-made traces were played by `tutti bench`, and six by `tutti sim`. They have every kind of fault,
overlapping faults, and Harrowgate with 40,000 jobs queued. As a control, rolling back every disk of a group must show a lost job.

## Findings

| | What happened | Cause |
| --- | --- | --- |
| Promise 5 | A repeated submission said `promised` 16 s after the workflow had run, while `show` refused to answer. | Retries skipped the test for a cluster out of reach. |
| Promise 2 | Two attempts ran on one node for 5 s. The first fix failed if the folder was named through a symbolic link. | An agent with a lost disk did not wait for its old script. Simulated nodes die with their agent, so no simulation could show it. |
| Promise 5 | A workflow was shown as `running` 31 s after its end. | The parent answered parked queries before it had acted on the child's inventory. |
| Promise 4 | Reserved starts were too early. Tutti's own audit caught this, on this check's trace. | A change made during the check counted a moving hold's spare nodes twice. |
| Storm | `tutti bench` took 20.9 GB, and other users waited 6.6 s. | The driver had no bound on listings in flight. From separate processes they waited 0.16 s. |

All five were fixed. The first check's last run, at commit 863fcce and a load average of up to 95, gave:

| Promise | Checks | Failed |
| --- | --- | --- |
| 1 | 18,365 | 0 |
| 2 | 250,833 | 0 |
| 3 | 545,964 | 0 |
| 4 | 14,513 | 0 |
| 5 | 561,255 | 2 |
| Appointments | 77,384 | 0 |
| The manual | 60,107 | 0 |

**So that run did not pass.** Both failures are listings of one workflow. An agent was killed as it launched a piece, and before
it could say so. All three scripts ran, but the workflow was listed as `promised` for 8 s, until that agent was back. The manual
said that a job is `running` from when its start is ordered.

Once, on an early build, a workflow that had run for two minutes outlived ten minutes with no scheduler, and completed.

## The repeat, after the last fixes

A second model, which wrote none of Tutti's code or of the first check, ran the same drivers and rules unchanged. It made two runs,
at load averages of up to 59 on 32 cores. **Both passed.** The two commits differ only in documents.

| Promise | Checks at 2ab7571, seed 1 | Checks at 8e55516, seed 2 | Failed |
| --- | --- | --- | --- |
| 1 | 18,314 | 17,132 | 0 |
| 2 | 250,254 | 251,866 | 0 |
| 3 | 545,920 | 544,843 | 0 |
| 4 | 14,207 | 14,533 | 0 |
| 5 | 573,694 | 562,855 | 0 |
| Appointments | 77,557 | 77,114 | 0 |
| The manual | 60,322 | 59,152 | 0 |

**The open case was provoked directly,** since random faults rarely hit it. One cluster's replicas were killed 0.4 s before T, and
its agent as soon as both scripts ran. Then the replicas came back. `show`, `queue` and a repeated `submit` were polled.

| Commit | The agent | Answers | `promised` over 5 s after T | What was seen |
| --- | --- | --- | --- | --- |
| 863fcce | back after 12 s | 417 | 114 | `promised` until it was back |
| 2ab7571 | back after 12 s | 306 | 0 | refused from 4 s after T, then `running` |
| 2ab7571 | stays away | 744 | 0 | refused from 4 s; both scripts dead at 20 s; `waiting` from 26 s |

The price is that one such workflow makes the whole of `tutti queue` refuse, here for 22 s. For the first 4 s it is still shown as
`promised` while its scripts run. The manual denied that, and now says it.

**Tests changed since 863fcce were read.** The audit and the explorer did not change, nor any fault test's limit, timing or seed.

- One check was lost. The test that a hold is not given up when that helps nobody was rewritten for the new rule on spare nodes.
  With that guard deleted, the child's tests, the scenarios, the fairness tests and the explorer's tests all still passed. A new
  test fails without it, and is in 67f73dc.
- "Failed at launch" now expects a requeue if the partner never started. The rule changed, and the old input is still tested.
- The transcripts that gained `doubt` are still compared exactly.
- The two new tests of a leader's handover fail when their fixes are taken out. One allows 0.5 s around T, as older tests do,
  and without the fix it misses by 80 s.

Sentences on failed pieces, clock steps, handover and the model's limits were also corrected. The black-box runs do not aim at a
leader that alone loses a link, or at a partner lost just before the parent. Those fixes rest on Tutti's own tests.

## Wrong guesses, and limits

- A workflow that stayed at its late T while small jobs started looked like a bug. It needed 64 nodes at once, and backfill was right.
- Two rules were widened after they failed, to what `docs/promises.md` allows. A job may seem to run for 3 s after its cluster's
  whole scheduler returns. A cancelled workflow's piece has 30 s from when its cluster can be told, though it is shown as
  `cancelled` at once.
- At a load average of 340, 43 of 20,271 answers took over 2 s, all within 1.3 s of one paused leader. A cluster without a fault
  stalled too, so the machine is the likely cause. The rule was left as it was.
- Everything ran on one crowded machine. Killing a process drops no unsynced write, so only the simulator tested `fsync`.
- Reserved starts cannot be seen from outside, so most of promise 4 rests on Tutti's own audit.
- The changes to the audit, the explorer, the scenarios and the end-to-end tests were read for weakened checks. Two audit rules were
  loosened and put back within minutes. None stayed weaker.
