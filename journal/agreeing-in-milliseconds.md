# Agreeing in milliseconds

## The problem

A workflow should hear its T, or its estimate, within 25 ms at p99. The promised answer crosses the link three times and
waited for five Raft commits in a row: the submission, the holds, the decision, the children's commits, and the parent's note
that all had acknowledged. We expected those commits to be the cost.

Unless a figure says otherwise, it is one 20 s run on a 32-core virtual machine that other work kept at a load of 60 to 100.
Such runs rank designs that differ by a factor of two, and no finer. [figures-at-format-3.md](figures-at-format-3.md) has the
repeated ones.

## First, a load that has promised answers

The default trace gave none in 102 workflows. On a new site every user has no usage, so all tie, and a newcomer ranks behind
the first job of a thousand others. Giving the backlog to 40 heavy users (`--backlog-users`) made it 35 in 1,222: on a full
cluster, a turn rarely comes at once. Keeping the real horizon while jobs are 60 times shorter made it two in three, with
up to 3,400 holds on Basalt. Those are the `-far` loads of `benchmarks/harrowgate`. They are harsher than a real site, and
they showed what the gentle ones hid.

| 400 workflows a second | p50 | p99 |
| --- | --- | --- |
| short horizon: nearly all wait | 13 ms | 54 ms |
| real horizon, promised | 137 ms | 386 ms |

## Bottleneck 1: passes, not commits

Basalt's loop spent 78% of its time in passes. Every batch ran one, so a hold, its commit, and Raft's acknowledgement of each
all queued behind one. The profile had three surprises:

- 40% of that was `yieldToPriority`. One queued job with admin priority made every pass sort, lift and lay again every hold.
  The child now keeps a timeline of runs alone, plans the urgent jobs on that, and looks at the ordinary holds only if the
  result overdraws the real plan.
- Every hold was lifted to see whether it could move. An earlier span either ends before the hold or covers the instant before
  it, and both can be tested with the hold in place.
- Every pass laid down every hold's spare nodes. They now have a timeline of their own.

None of these changes what a pass decides. What remained was cache misses, about 2 µs an entry on that machine, so passes had to
be fewer too. A pass that visits over 200 entries is followed by a rest of 20 µs for each, up to 40 ms. An ask does not wait
for the rest: it gets a pass that stops at its own rank, which is an exact prefix of the whole. The rest is counted in entries
and not in time, so simulations still repeat. Its price is that a freed node may wait 40 ms longer.

| promised, p50 / p99 | before | after, with half that rest |
| --- | --- | --- |
| 60 a second | 65 / 124 ms | 29 / 60 ms |
| 400 a second | 137 / 386 ms | 62 / 143 ms |

We rejected quoting from the last pass's plan. It would take microseconds, but the plan is stale by the quotes given since, so T
would depend on timing and not only on rank.

## Bottleneck 2: waiting for other people's commits

To see commits apart from the noise, we made every write sleep 5 ms. A waiting answer needs two commits, yet took 39 ms. The
host holds each message until all earlier changes are saved, and a busy child always has some, so the quote waited for a commit
too.

| option, with that slow disk | measure | without | with | kept |
| --- | --- | --- | --- | --- |
| quotes wait for no disk | waiting, p50 of three runs | 33 to 35 ms | 27 to 28 ms | yes |
| | promised, likewise | 76 to 80 ms | 68 to 72 ms | |
| answer once the decision is saved | promised, p50 with room | 67 ms | 43 ms | no |
| answer before the parent's last save | promised, p50 with room | 62 ms | 52 ms | yes |

**Answering at the decision** is the fastest, and is plain two-phase commit: every child has saved its yes. It is three lines in
`Parent.commit`, which call `promise` at once. On a quieter machine with its own disk, p50 fell from 17.5 ms in the best of three
runs to 10.5 to 12.1 ms in all three. We left it out. A hold that has not heard its commit lapses within 10 s of a cut, and a
committed one lasts 25 s, so `promised` would sometimes mean less than it says.

**The last save** only records that the children acknowledged. Their acknowledgement proves that the decision is saved, and a new
leader finds the same promise in their inventories, so the first answer need not wait for it. One case needed care: a retry that
reaches a new leader before the inventories must be refused, and not told `waiting`.

**Asking before the submission is saved** was designed and not built. A crash would give the same job number to two workflows, one
of them already in a child's queue, and an ask that overtakes holds breaks the parent's account of what a quote has seen. Both
can be mended, with reserved blocks of numbers and a count of holds in each quote. The gain is small for a promise, because the
hold must still wait for that commit.

## Bottleneck 3: the client and the driver

At 13,000 submissions a second, one run fell 22 s behind and stayed there. The schedulers were half idle, and the driver had used
1.2 ms of CPU for each request. After 200 ms, every stalled call started two goroutines that woke each 50 ms to look for a new
leader, so falling behind cost the CPU that was needed to catch up. Stalled calls now share one lookout. In a flood of 60,000
workflows in 2 s, with old and new side by side, p50 fell from 7.2 to 4.5 s.

Other users still waited 3.7 s in that flood, which looked like a failure of fair admission. It was the driver: all users shared its
connections and its collector. With at most 1,024 submissions in flight for each user, they waited 62 ms. That bound also keeps
`tutti bench` from ever making the server shed, so `BenchmarkOverload` does that, with a client that never retries.

## What the audit caught

Two of the first repeated runs failed promise 4. We suspected the shortcuts above, but the cause was a later change that let a
hold move through its own spare node. A move into another class then claimed that node twice. It showed only with hundreds of
holds on a cluster of two classes, which no test had.

## Where the first round ended

On a quiet machine, with three seeds that we had not used, p99 in ms:

| load | `baseline` | now |
| --- | --- | --- |
| 60 a second, promised | 111 to 139 | 18 to 23 |
| 400 a second, half promised | 198 to 261 | 33 to 38 |
| 400 a second, nearly all waiting | 7.6 to 12 | 8.1 to 11 |

The last row did not move: where there are few holds, there was nothing to gain. `baseline` also promised about a third more of the
same workflows, so it carried more holds. The rule for a part's reserved start had changed in between, and we did not separate the two effects.

An earlier set, on a contended host, gave 37 to 308 ms for the first row. We spent a round of runs looking for a regression in it, and
found none. The first row has little margin.

## Bottleneck 4: commits in a row

With one replica to a machine, each commit crosses the network, and a promise took 30 ms at the median. We reproduced that on one
machine by delaying every envelope 0.9 ms and every write 0.3 ms. The client is not delayed. Commit 4d3bba7 has those delays, and
a switch for each shortcut. These are the medians of the least disturbed of three rounds of `agree-far`. The host was contended,
so the tails ranked nothing.

| shortcut | promised, ms | waiting, ms | kept |
| --- | --- | --- | --- |
| none | 27.8 | 12.6 | |
| a child says "held" before its disk has it | 23.8 | 12.7 | yes |
| the commit goes out while the decision is being saved | 23.4 | 12.3 | yes |
| both, and holds do not wait for the parent's other saves | 19.6 | 13.2 | yes |
| the same, but nothing overtakes an earlier message | 22.1 | 12.9 | no |
| the three, with advice flushed before the pass | 18.8 | 12.8 | no |
| and each quote flushed as it is made | 19.9 | 13.7 | no |
| or a full pass put off for a report | 19.7 | 13.4 | no |
| or asks sent before the submission is saved | 16.4 | 9.8 | no |

We had counted four commits, and there was part of a fifth. A hold changes no row, but a busy parent is always saving something,
and the hold waited for that. We also expected the tail to shrink once passes yielded. Neither way of doing so gained beyond the noise.

**Why the three are safe.** Nothing is shown, and no go is sent, until the decision is saved and every child has saved its commit. A crash before
then leaves a decision that lacks a hold, or a committed hold that lacks a decision. The inventories show both, and the parent releases the attempt
and agrees again. The price is an attempt's number, which a single crash did not cost before. A move cannot be treated so: once one
child has committed it, the promised start is gone. So moves wait for every disk.

**Overtaking.** A hold can now reach a child before an earlier ask. The quote then leaves its nodes out, and the parent would have taken them off
again, and chosen a later T. "Held" and quotes both go at once, so their order says which quotes have seen the hold.

**An estimate** no longer waits to be saved. The quotes prove that the submission is, and a new leader that lacks the estimate asks again.
That gives a waiting workflow what asking early would have.

**Asking early** lost again. It would save 3 ms of a promise, but children would hold nodes for job numbers that a crash can give out twice.
Reserving numbers in blocks would make them jump at every change of leader.

**The explorer had no aim at this.** A killed leader has already sent its entry to the followers, and an isolated one is not heard.
The window needs a leader that loses only its followers, which half the seeds now have. One planted bug still escaped: if a new leader ignores
a hold that lacks a decision, the link's lease drops it after 25 s, inside the audit's bound. That has a check of its own now.

In the simulator, with every disk slow, a promise takes three writes in a row where it took four, and an estimate one where it took two
(`TestAnswersWaitForFewWrites`). It is not two, because a child writes one batch at a time. On real processes, old and new ran in turn for
10 s on seeds 811 to 813. Times are p50/p99 in ms. In the third runs the host withheld 103 core-seconds from the old and 194 from the new,
against under 1 in the others.

| load | answer | before | after |
| --- | --- | --- | --- |
| `agree-far` | promised | 12/23, 12/20, 12/25 | 9/23, 9/17, 14/31 |
| | waiting | 7/12, 7/12, 7/10 | 6/11, 6/9, 8/17 |
| the same, with the delays | promised | 31/42, 29/39, 30/54 | 20/28, 20/27, 27/42 |
| | waiting | 14/20, 14/19, 13/20 | 10/16, 10/15, 13/21 |
| the same, with only 5 ms added to each write | promised | 49/64, 46/67, 60/84 | 26/34, 25/32, 31/50 |
| | waiting | 23/31, 22/30, 26/43 | 13/19, 13/17, 16/25 |
| `sustained-far`, with the delays | promised | 38/52, 41/61, 63/102 | 25/37, 28/46, 48/115 |
| | waiting | 16/22, 16/26, 25/44 | 11/18, 13/23, 22/58 |

With the delays, p99 still misses 25 ms. With none, the tail has not clearly moved.
