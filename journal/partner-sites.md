# One workflow across sites

The design came first, with a [model](../model/README.md#across-two-sites). [The last section](#what-the-code-changed) says where the program differs, and why.

## The problem

A site has one authority, and its parent may run anything as anyone on every cluster. No centre would let another do that. So each keeps its own parent,
authority, clock and ids. The submitter's site is the *home*. A site that lends a cluster is the *host*, and what it runs for the home is a *guest*.

## Who talks to the home

| | The host's parent, acting as a child (chosen) | Each child, taking several parents | The host's parent, agreeing its own clusters first |
| --- | --- | --- | --- |
| Long round trips to agree on T | 2 | 2 | 2 |
| Short hops added | 4, of about 1 ms each | none | 4 |
| Who can be dialled from outside | one group | every offered cluster, bridges too | one group |
| Where the quota, the map of users and the end of a partnership live | one row each | on every cluster, so a quota must be split or agreed | one row each |
| What changes in a child | it can list one partner's holds | its uplink, ids, clock and the 49 files that name the one parent | nothing |
| What changes in the home | a link may be remote | the same | a part spans clusters, with a second way to agree, choose and move |
| A host's parent is away | its guests are promised nothing | nothing stops | its guests are promised nothing |

Several parents wins only the last row, and a parent has three replicas. The third looked best at first, since it hides the host's clusters. But users name those
anyway, and it would have written the parent's hardest code a second time. These are counts and arguments. Only the chosen design was modelled.

So the home has an ordinary link for each offered cluster, and all of a partner's links share one session. The host gives each guest workflow a row and an id of its own,
checks each order, and passes it on. **It decides nothing about the attempt.** It can only refuse, or end its own part. Children and bridges take a guest for any other part.

## What the model says the host must do

Each rule has a switch that takes it out, and the search then finds the harm.

| Rule | Without it |
| --- | --- |
| Only the home's go and leases count. The host passes on its agents' confirmations, and makes none | A lone piece outlives its 30 s. Treating a guest as a workflow of the host's own does just this |
| A report waits until the guest's row is saved. A quote or a `Held` need not | The host changes leader, releases a hold that it does not know, and a start that was shown is gone |
| A link opens with an inventory that the child made after all earlier orders | The inner session outlives the outer one, so orders of the last session are still on their way |
| A link closes with either hop | It is how the home learns that an order may be lost. There is no second way to recover, and so no switch |
| When the home falls silent, the host at once tells each child when to drop the holds. Only the home ends that doubt | Each hop waits its own 25 s, and a hold lasts 50 |
| After go, a report counts only if the host has not been restored since | A restored host says that it has nothing of the attempt, and the workflow runs again beside it |

I expected the host's copy of the last reports to do for an inventory, since every order may be repeated. It does not.

The row is saved at the first ask, while the quote is on its way, so it adds no wait. A restored home needs no rule: it releases the attempts that it does not know.
But its attempt numbers go back, so a guest is named by the home's authority, its mark of restore and its id. The model has no second attempt, and so does not test that.

| Search | States |
| --- | --- |
| one site, as before the extension | 1,082,262 |
| two sites, with restores | 6,168,250 |
| with clocks, and a short limit | 14,618,799 |
| with the home gone, and a short limit | 4,282,235 |

The three kinds of fault are searched apart. With the full limit, the search with clocks had not ended after four minutes.

## Two clocks

| Option | Verdict |
| --- | --- |
| Partners slew toward one time | A partner could then move a site's bills and windows. Minutes would take days, at 1 ms a second |
| The host converts | It would keep a clock for each partner, and trust it |
| Only durations cross | A message that is late moves the start by as much, so no deadline holds |
| **Every time on the link is the host's, and the home converts** | The host needs nothing new, and a home that converts wrongly harms only its own workflows |

The home bounds the offset by the session's echoes, to within half a round trip. It saves the host's T with each revision. Leases are lengths from T, and need no converting.

- **Drift.** A site whose wall clocks were mended slews by 3.6 s an hour, so a T that was converted once goes stale. Go names the start afresh, and the host takes it if it is within
  half a second of the hold's. That keeps the gap between pieces near the round trip. Beyond half of that, the home moves the hold.
- **Steps.** A leader whose time jumps already resigns, which ends its sessions. The offset lasts only for its session. A child already saves each agent's window on that agent's clock.
- **The sum.** A guest's agent may be off by 0.5 s within its site, and 0.25 s between sites. With a deadline of 3.5 s for every piece of such a workflow, starts lie between T − 0.75 s and
  T + 4.25 s, so within 5 s of T and of each other. A lone piece is dead by T + 0.75 + 20 + 5 s. If the offset is not known to 0.25 s, there is no go.

The model counts whole ticks, so it checks the rules and not the sum.

## Three homes at once

A parent leaves its own unseen holds out of a quote. It cannot leave out another's, so two homes take the same room, each on one cluster, and both are refused.
04f5984d plays only that: three sites 17, 30 and 45 ms away, six clusters of 100 nodes, and 300 workflows of two or three parts from each home, on five seeds.
The figures are the median, p99 and worst time to agree, in ms. With no conflict it takes 94.

| After a refusal | 1 a second from each | 20 a second | all at once | most rounds |
| --- | --- | --- | --- | --- |
| ask again, as today | 94, 94, 31,114 | 94, 188, 7,144 | 148 of 4,500 had no start after two minutes | no bound |
| back off at random | 94, 94, 455 | 94, 284, 761 | 282, 1,850, 6,225 | 8 |
| **hold site by site, in one order** | 94, 94, 330 | 94, 236, 428 | 235, 842, 1,180 | 14 |
| lock the sites in that order, and then ask | 94, 94, 284 | 194, 348, 396 | 233, 343, 345 | 2 |

At the brief's 300 an hour there was no conflict at all. I had thought that asking again would be slow only in a burst, but two homes at the same distance keep in step for hundreds of rounds.
The play has no jitter, which makes that worse than it would be.

Locks have the best tail, but a lock refuses other homes' first tries, which then need locks too, and the median doubles. Worse, a partner that takes one and stalls stops the host's own workflows.
Holding in order needs no new message. Whoever blocks such a hold has all the earlier sites, or is on its one first try, so somebody always gets through. The order is that of the authorities' fingerprints.

Waiting workflows need one order too, or joint starts chase each other between sites. Nobody sees all the queues, so it must be a key that the home works out alone: the worst, over the workflow's parts,
of the priority that each host granted, of its depth there, and of the time at which that host took it in. Each host raises a key that is better than its own parts'. So a false key can only demote its own workflow.
This is not tried. Nor is how it joins the order within a site, which keeps the clusters' own ranks where they agree.

### What the real code did

The real parents, in the simulator, with three sites 17, 30 and 45 ms away and 100 workflows from each home. The figures are from one seed: the median, p99 and worst time
from submission to promise, in ms. In the tie, two homes 45 ms apart want all of the same two clusters at the same instant.

| After a refusal | 1 a second | 20 a second | all at once | the tie, for the later home |
| --- | --- | --- | --- | --- |
| ask again, and pause 0.5 s after three rounds | 92, 92, 92 | 92, 866, 866 | 153, 958, 959 | no start in two minutes |
| **add up to 0.5 s at random to that pause** | 92, 92, 92 | 92, 275, 1,161 | 153, 1,289, 1,335 | 1,202 |
| that, and hold one cluster after another (74d7b62c) | 92, 92, 92 | 92, 383, 1,345 | 154, 1,428, 2,241 | 275 |

The tie is real: the network's jitter did not break it in full mode either. But holding in order won only there, which the play above had not led me to expect.
A real child keeps room for the quote that it has given, so most rivals never collide. The random pause takes six lines, and needs no order that all sites agree on.

The key came [later](guests.md), and was at first left out. A host only raises an aim's tier to its own part's. Two hours of a full Harrowgate, split into three facilities, had 421 joint starts
against 431 as one site, with each cluster's use within 0.5 points, and took the simulator as long. No longer run has looked for a workflow that starves.

## What a partner can cost

A guest counts against its partner's quota, as nodes times limit, from its first ask until it has ended. So queued parts, holds that are never committed and runs are all bounded by one number.
The host also bounds the number of guests and the rate of orders. Quotes do tell when nodes will be free.

## What the code changed

| The design | The program | Why |
| --- | --- | --- |
| The link has messages of its own | It carries the site's own, through a list of fields in `scheduling/crossing`. Both ends build each message anew from that list | A second set would have doubled some 40 messages, and each with a copy each way. The list also says which numbers are times and ids. A test fails for a field that it lacks, and another if what crosses changes |
| A hold is passed on once it is checked | It also needs a fresh quote whose turn had come | A child checks only that a hold's nodes are free. The model has no ranks, and so missed that a home could pass every queue |
| The quota is nodes times limit | A limit counts as an hour at least, and a part past the quota fails | With a limit of 1 s, a small quota could hold every node. Parts that waited for quota at two hosts could each have what the other needs |
| A mark of restore names a guest | An attempt that had go, and that a host no longer knows, is in doubt and its job is held. A restore pauses each partnership | It needs no new state. A backup may also hold an offer that was since taken back |
| Go names the start afresh | The home [retimes](guests.md#drift) a hold until it is armed, and gives no go if a report's start is 0.25 s off | Agents' windows are fixed at arming, which is before go |
| One guest for a workflow | One for each of its clusters | Each link then opens and closes alone |

A partnership is a row of the parent's and no part of the site file, so that ending it takes effect at once on whichever replica leads.

In the simulator each facility is a site with its own numbers and clock, and `lab/facility` converts at its edge. It knows a time by its size, and not from the product's list, so a time that the list lacks
shows as a broken promise. The first 1,540 seeds with facilities found nothing. The tie above needed a scripted case.

## A second reading

Another model read the code against what a host is promised, and joined two test rigs so that a faulty host could be played as well as a faulty home.

| Found | How | Cure, and what else was weighed |
| --- | --- | --- |
| An estimate that claimed a turn crashed the home's parent | 15 of 2,500 seeds of scrambled news | The home clears it |
| An alternative at a partner's site took its piece's script, with all the submitter's variables | real processes | The command copies the script before it adds those, and the parent refuses a shared one. Filtering at the parent cannot tell which were named |
| A released guest in its grace could be held again, 64 times over. A hold could have a longer grace than its quote, and a fallback another size | reading | An attempt that had go binds until it ends. The child checks a fallback, since the host forgets an attempt before the child does |
| Holds that are given up in their prologs kept nodes busy outside the quota | reading | They linger for their quote's overhead, and only delay new holds. Counting leads and spares in the quota would make a guest's price change with the host's prologs |
| Terms and news had no bound but the border's 130,000 a second, and each terms copies a row | reading | A meter, which ends the session. A second inbox would have had no way to recover from overflow. A backlog of 4,000 workflows in full mode never trips it |
| A restored home asked for ever for an attempt whose number had run | reading | The host says that it has ended |
| One workflow on an absent partner failed everyone's `tutti queue` | real processes | It is listed as unknown |
| A lost hold's reason could have a prolog's words | reading | Two fixed sentences. A list of harmless reasons would let the next one through |
| Simulated guests lost an account that the site file does not list | the audit, on a trace with accounts | A site that lists none may offer any |

**The planted bug that hung the explorer** was no loop in zero time. With a start left unconverted, each workflow was refused or given up twice a second, 330 attempts in 135 s,
for the hours that the explorer allows a site to drain. Any faulty host could cause that. Both pauses now grow to 16 s. Against a host that refuses, the home's own cluster got 144 holds
in the third minute, and now gets under 45. The bug is caught in 12 s.

**`TUTTI_JOB_ID`** stays the host's. With the home's number, `tutti cancel $TUTTI_JOB_ID` there would name another job. `TUTTI_HOME_JOB_ID` is the same in every piece.

**Under load,** two real sites four minutes apart each sent workflows to both, 238 in all, while both leaders were killed twice, the host was paused for 12 s, the link was cut for 32 s,
and one parent was paused and the other killed whole. By the scripts' own log each completed once, and no node or workflow had two runs at a time. One piece started alone. The others were 27 ms from their partners at the median, and 97 ms at most.
