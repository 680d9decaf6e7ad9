# What a promise cannot do without

## The roofline

Let C be the round trip to the client, R that between the parent and a cluster, and W a write to a majority: one round trip within a group and one sync.

- The submission must be saved before any answer, and before any node is held under its number.
- T depends on every cluster, so each must be heard before any can hold exactly T. That is one R, and telling them is another.
- Each child's hold and the parent's decision must be saved before `promised`. They can be saved side by side.

So an estimate needs C + max(W, R), and a promise C + max(W, R) + R + W. That leaves out planning, and any wait for a loop.
With a sync of 0.3 ms:

| | floor for a promise | what 37c61f1 waited for |
| --- | --- | --- |
| everything 2 ms apart | 8.6 ms | C + 3 R + 2 W, and part of a third W: 13 to 15 ms |
| clusters 40 ms away | 84 ms | 127 to 129 ms |

For the rate, every workflow passes through the parent's one loop. It must be checked and digested, have its key looked up, have three rows encoded and
one again, and send and take two messages for each cluster. With Raft's share, a profile on a crowded machine puts those at 63 µs, which is 16,000 a second.
HTTP/2 costs more than that again, but on other cores.

## Two round trips

The third trip was there because a hold might be unsaved, and lapsed after 8 s where a committed one lasts 25.

| Option | Verdict |
| --- | --- |
| Send the commit with the hold | A refusal on one cluster would leave a committed, perhaps armed hold on another, and cost an attempt. Not built |
| Save the offer while the holds are out, and let a new leader take it as decided | We designed this first. Then we saw that the decision is already saved beside the holds, since "held" does not wait for the disk |
| A hold lasts as long as a committed one, and the child reports when it is saved | Chosen. The commit still follows at once, but nobody waits for its answer |

`promised` means what it did: the decision and every hold are on a majority of disks, and outlive the same outages. A child says so of each hold, so one in front of
Slurm, which cannot, is still waited for. The price is that a partition which catches a round under way strands its holds for 25 s, and not 8.

## Asking before the submission is saved

We had turned this down twice, because a crash can give one number to two workflows. But only a hold does harm under a wrong number, and holds can wait for the
save at no cost. A waiting part is replaced when one with another submit time comes. It takes a W off both answers.

Two things needed care, and we foresaw only the first.

- An early ask overtakes the holds of moves, which wait for the disk. The parent now counts those as unseen by the quote, until they are answered.
- A new leader that hears of a part which it does not know withdraws it, and that message waited for the disk. The next submission took the same number, its ask
  overtook the withdrawal, and the workflow then waited for ever. Our 3,500 explorer seeds missed it, and seed 27,679 of a longer run found it. Such a withdrawal now goes at once.

## One round trip

A quote that also holds would give C + W + R + W, about 47 ms at 40 ms. The ask could not go early, so it gains only where R is well over W. The child must choose what to
hold before it knows T. We measured, from the quotes of simulated runs, what it would have to choose:

| of first answers | `agree-far` | three hours at the real pace |
| --- | --- | --- |
| promises whose clusters all had the same earliest start | 5% | 43% |
| how far past its earliest start a cluster must hold, median and p90 | 1.5 and 5.6 limits | 0.02 and 0.4 limits, or 19 min |
| promises that no unbroken range would have covered | 23% | 0.2% |
| of rounds in which any turn had come, those that would save a hold in vain | 12% | 39% |

While it stands, such a hold hides several times its own room from every other quote, and at 400 a second there are 16 of them. That would give later starts to
save 37 ms of an answer, and the wait comes first. We did not build it. Holding only the earliest start would do no harm, and would serve a quiet site.

## Where it ended

On a quiet 32-core machine, old and new ran in turn on three new seeds. `APART` adds the delays with a relay on loopback. Times are p50/p99 in ms.

| `benchmarks/harrowgate` | 37c61f1 | now | floor |
| --- | --- | --- | --- |
| promised, `APART=2 ensemble-far` | 27/41, 26/35, 26/38 | 18/28, 18/30, 18/27 | 8.6 |
| waiting, the same | 13/19, 13/19, 13/19 | 10/17, 10/17, 10/16 | 4.3 |
| promised, `APART=40 agree-far` | 137/142, 137/144, 137/142 | 92/99, 91/97, 92/100 | 84 |
| promised, `RATE=2000 peak-far`, 35% of all | 31/65, 31/59, 28/58 | 23/45, 24/47, 23/49 | |
| all, `RATE=6400 peak`, on other seeds | not run | 4/13, 6/23, 10/24 | |
| all, `RATE=12800 peak` | 15/123, 12/70, 13/74 | 13/259, 17/83, 16/138 | |

A promise is 7 to 9 ms above its floor at either distance. We take that to be the waits for five turns of two loops, and for a write that is already under way.
At 12,800 a second the parent's loop is nearly full, and **the new code is slower than the old**. Joint starts and forecasts have added work for each workflow
on both sides, which is our guess at the cause. That guess was [half wrong](sixteen-thousand-a-second.md).

| Also tried | Result | Kept |
| --- | --- | --- |
| Reading the time without a system call | It had been 13% of the parent's loop | yes |
| Collecting at most every 2 s, with up to 512 MiB of garbage | At 12,800 a second, 10% less CPU. But p99 was 868, 78 and 104 ms against 63, 283 and 105, so no gain is shown there | yes, for the CPU, and since large clusters' leaders use it too |
| A child saves news of a hold before it runs a pass | 19/28, 18/28, 18/30 against the first row above | no |

## On separate machines

Those rows then ran on virtual machines, with 37c61f1 and b4cefd1 in turn on seeds 941 to 944, for 10 s, or 20 s with the cut. Each used `bench --attach` with `--node-failures 0 --begins 0`, and all 26 runs passed their audits.
The machines' traffic goes through tunnels on their own cores, and their speeds differ by up to a factor of two. A UDP exchange took 1.1 to 4.5 ms, and 2.4 at the median. Times are p50/p99 in ms.

| promised | 37c61f1 | b4cefd1 |
| --- | --- | --- |
| `ensemble-far`, each replica on its own machine of 2 cores | 53/92, 32/66, 42/86, 50/87 | **37/78, 26/78, 32/82, 35/70** |
| the same on three machines of 8 cores, 3 ms apart, with the parent's leader on one and the clusters' on another | 33/53, 24/35, 25/42 | **21/51**, 16/28, **18/38** |
| `agree-far`, clusters 41 ms away | 141/169, 143/177, 142/159 | 95/119, 94/111, 97/126 |
| slowest of all answers, when the machine with every leader is cut off for 4 s at 400 a second | 1,090, 904, 975 | 426, 446, 397 |

Each cut cost five elections in both versions, which is the least, and the other runs had none. So delayed loopback had been right about distance and about the cut, and had flattered the tail at 2 ms.
Between ensembles, the small machines promise in 17 to 23 ms at first. Larger ones halve the tail, so we take it to be a want of cores, which passes share with the tunnels. We did not profile there.

One round trip is still not built. It would take 3 ms off these promises, where the miss is in the tail, and its price above stands.

## How far each row is from its floor

| row | floor | measured | what lies between |
| --- | --- | --- | --- |
| promised, 3 ms apart, median | 12.6 ms | 16 to 21 | five turns of two loops, and a write under way |
| the same at p99 | | 28 to 51 | passes over the ensemble's holds, we think |
| promised, 41 ms away, median | 87 ms | 94 to 97 | the same 7 to 10 ms |
| every leader cut off | about 220 ms: 200 of silence, and seven round trips | 397 to 446 ms | not measured apart: a longer silence after late pulses, new sessions, and the client's retry |
| workflows a second | one loop: 16,000 at the 63 µs above | 16,000, and not 20,000 | nothing. Only less work on that loop would raise it: a sixth is encoding rows, and a tenth the key's lookup |
| 2,000 a second, half promised | under 1 ms on one machine | 45/74 ms | a child's pass visits each of thousands of holds, and its loop is always in one |
| the federation | under 1 ms | 16/64 ms | a pass of the largest child, about 5 ms when alone, on a machine short of cores |

[Sixteen thousand a second](sixteen-thousand-a-second.md) has the runs behind the last three.

## Work that grew with the queue

| In one batch | Before | Now |
| --- | --- | --- |
| Creating, holding, raising or cancelling an array of 20,000 | 75 to 280 ms | 256 tasks a batch. The work is saved with the array, and a new leader finishes it |
| A listing of every workflow | one step for each | one pointer for each 128. The pages are copied when they next change |
| A listing of finished tasks by id | one read of the disk for each | on another goroutine |
| A new session | a sort of all its workflows, and then 4,096 a batch for each link | 1,024 a batch for all links together |
| A follower loading what its leader changed | all that had come | 512 rows a batch |
| Calls | 20 ms of them | 5 ms |

An array's change could have been left half done for the client to repeat, which needs no new row. But a client that gives up would then leave half an array held.
Slices wait for the disk when four are unsaved, or a go would queue behind megabytes of tasks.

[Later changes](sixteen-thousand-a-second.md#bounding-the-parents-batches) bounded a new leader's start, steps and surveys.
