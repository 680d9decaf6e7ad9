# Guests as full workflows

This follows [the first design](partner-sites.md).

## One order for three homes

Each cluster sorted waiting workflows by priority, tier and id. Across sites all three differed: a guest had no priority, ids were each host's own, and a home took
its workflow for first on a cluster where only another home's were ahead. Joint starts then push each other without end.

Three homes sent 200 workflows each onto three clusters of 64 nodes, with usage that ranked their users in a circle. This is one seed, on a busy machine.

| | All done after | Each home's mean wait, h | To simulate |
| --- | --- | --- | --- |
| as one site | 46.3 h | 14.6, 18.0, 15.6 | 24 s |
| three sites, before | | | stopped at 15% of the trace, after 166 s |
| **with a shared order** | 45.5 h | 14.2, 17.8, 15.3 | 48 s |

We took the slow run for chasing, and did not count its aims. A part now carries the least priority that its hosts grant, and a tie-break from its home. A home sees a cluster's front only
up to the first foreign workflow. To let it see past those that other homes call agreed would be nearer to one site's plan, but two such claims could hold each other up in a circle.
A false tie-break gains only a place within one tier. `reach` crosses too. These changes were not measured apart.

## The target

Six hours of Harrowgate at 2.5 times its size, from `tutti gen --prolog 10,140 --sick 0.01 --node-failures 100/d`, as three facilities 17, 30 and 45 ms away, with no health check.

| Seed | Wait ratio | As one site | Kept | Points lost on the worst cluster |
| --- | --- | --- | --- | --- |
| 4401, before | 1.05 | 1.00 | 99.98% | 0.69 |
| 4401 | 1.04 | 1.00 | 99.98% | 0.88 |
| 4402 | 1.02 | 0.98 | 99.97% | 1.09 |
| 4403 | 0.97 | not run | 99.97% | 0.96 |

We had expected `reach` to close the gap to one site, and it did not. The cause of the last 0.04 is not known. One ensemble makes about half of it on 4401.
Two guesses are untried: guests' aims settle only after 2 s, and almost no workflow counts as agreed. [More seeds](why-the-figures-miss.md#the-target) later put the gap within chance.

## Drift

A hold is kept by its host's clock, and a drift was found only at arming. A move cannot mend it, since holds only move earlier. Nor can go, since the agents' windows are fixed by then.
So the home sends `Retime` after each 40 ms of drift. The child allows 2 s and one part in 300 of the hold's age, so that no home can walk a hold past its betters.
A larger step gives the start up at once, and no longer 3 s before T.

In the model, a step that outlived its session went unnoticed at first, because the home read the true skew. It now reads the one that it has measured.
A switch by which the home took a retime for done found no harm, and was dropped: the report of arming corrects it.

## Weight

Two bytes can decode to hundreds, so a bound on bytes bounds little. Smaller frames would not have helped a message in fragments, and padding would have left a factor of 25.
Frames and messages are now walked before they are decoded, and every meter counts that weight. An honest inventory over 16 MiB of it would end each session.
By our estimate that takes over 25,000 held or running guests on one cluster.

## What else crosses

- **Inputs** go in a private folder. In the working folder they could overwrite another job's files, or at home their own source.
- **Urgency** has its own quota. An attempt that evicts and is then given up counts for its limit, or a home could empty a cluster again and again.
- **Bookings and longer limits** do not. A booking must outlast an outage, and a host drops an absent home's parts after 25 s.

Reading found that a guest's `ready` command ignored `~` in its folder. With lost machines, the explorer found that a finished guest counted against the quota for as long as a dead machine was silent.
