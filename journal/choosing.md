# Letting the scheduler choose

## The problem

`sbatch -M a,b` took the first cluster that had such nodes, and waited three hours there while the other was idle. `-N 2-8` always
gave 2, and a hetjob's parts all got the longest limit. The aim was that a workflow with one alternative waits at most 0.75 as
long as without it, and 0.6 if possible, at no cost to other work.

## The design

A **combination** has one option of each piece, and a **way** is what a combination asks of one cluster. One combination is the
present one. Its parts are like any workflow's, so holds, moves, go and charges needed almost no change.

**Every other way is a queue entry of its own**, with an id just below its workflow's. It reserves nothing and costs one
node-second. The other design was one entry with several shapes. That would have needed a list of shapes in the index, the sieve, the
survey and the quote, and in every child that is not Tutti. With separate entries, the bridge to Slurm took part with no change.

**An entry that costs nothing ranks too well.** All of an owner's alternatives stand where the first does. If a cluster's eight nodes
come free, they would take all eight from a user who should get four. So an alternative counts in full from when it is asked
about, and the quote, which alone leads to a hold, is at its true rank.

**The parent asks an alternative before it gives anything up.** Changing first and asking afterwards is simpler, but drops the nodes
that have drained for a wide part, each time that the other cluster's answer disappoints.

**An ordinary job with a choice lives at the parent, and books nothing ahead.** A hold does not yield to a later arrival with a better
fair-share, so naming a second cluster would otherwise have bought a promise. It gets its whole lease at once, having no partner.
Choosing in the client, as Slurm does for `-M`, is the "choose once" row below.

**A range is planned at its least**, since that starts first, and sized from the quote. It is not grown for a distant start, which
could then move earlier only to where all those nodes are free.

**A promised workflow changes clusters by a move.** The new cluster takes a first hold beside the old ones, and the old cluster's is
released once the decision is saved. The new one has no old start to fall back on, so such a move is never to a start within 37 s. An ordinary
move follows at once. Changing shape within a cluster would need two parts in one hold, and is not built.

## The comparison

Each figure is a mean wait over that of the same trace without alternatives. A job that has not started counts with its wait so far.
Every workflow has one alternative: any one of its pieces may take as many nodes of a cluster that the workflow does not use.

- **Small** is four days of Harrowgate at a tenth of its size, from `tutti gen --alternatives 1`, with four ensembles of 100.
- **A real log** is cut in three, and the thirds play at once on three clusters of the log's size. A tenth of the jobs get a second
  piece, an eighth their size. The seed chooses those jobs.

| policy | small, seed 71 | KTH, seed 1 | KTH, seed 2 |
| --- | --- | --- | --- |
| choose once, at submission | 0.91 | 0.67 | 0.86 |
| book the first combination whose turn comes | 0.74 | 0.69 | 0.79 |
| book it unless another would start a tenth sooner | 0.73 | 0.65 | 0.70 |
| the first whose turn comes, and change while promised | 0.74 | 0.69 | 0.66 |
| book nothing beyond the horizon, and change while promised | 0.63 | 0.73 | 0.76 |
| **unless another would start sooner, and change while promised** | **0.74** | **0.70** | **0.61** |

Commit a380020 has the first three. One change of policy moves a KTH figure by 0.05 either way, so only choosing once is surely worse.
Booking nothing ahead was best on one small seed and cost 0.84 points of utilisation there. It was the worst on three KTH seeds out of three, among those
that change while promised, and it takes the firm start from a wide workflow. More seeds were needed to tell whether changing while promised pays:

| | seeds | without | with | range with | ordinary jobs | utilisation, in points |
| --- | --- | --- | --- | --- | --- | --- |
| small | 71, 73 to 76 | 0.73 | 0.72 | 0.70 to 0.74 | 1.00 to 1.02 | -0.49 to +0.28 |
| KTH | 1 to 6 | 0.59 | 0.58 | 0.50 to 0.70 | 0.80 to 1.11, mean 0.99 | -0.26 to +0.53 |
| COARE | 1, 2 | | 0.67 | 0.65 to 0.69 | 0.96 to 1.05 | +2.7 to +3.4 |
| DAS2 | 1 | 0.24 | 0.24 | | 0.90 | 0.00 |
| Atlas | 1 | 0.16 | 0.16 | | 0.14 | 0.00 |
| Harrowgate, two days | 81 | | 0.91 | | 1.01 | -0.14 |

It gains about 0.015, and was better in 8 pairs of 11. It stays for the case that a user can see: a promise three hours off, beside a cluster that has
come free. DAS2 and Atlas have waits of a minute or two on such a site, so they say little.

Utilisation is the whole site's. Work moves between clusters, so one of them lost as much as 3.1 points (Fenwick, 200 nodes, seed 73).

With alternatives for a quarter of the workflows, those waited 0.88 and 0.76 as long on small seeds 72 and 77, and 0.44 and 0.53 on KTH seeds 7 and 8.
The other workflows waited 0.85 to 1.02 as long, and ordinary jobs 0.96 to 1.05.

## What no policy would gain

Hindsight plays the trace once more with only the alternatives, and gives each workflow the shorter of its two waits. That flatters,
since it also picks the luckier of two chaotic runs.

| | got | only the alternatives | hindsight |
| --- | --- | --- | --- |
| small, seed 74 | 0.70 | 1.01 | 0.64 |
| small, seed 75 | 0.74 | 1.16 | 0.72 |
| KTH, seed 4 | 0.56 | 0.82 | 0.46 |
| Harrowgate, seed 81 | 0.91 | 1.18 | 0.91 |

Full Harrowgate misses the target, and so does hindsight. One user has 37% of all the waiting, and 35% of it is of workflows that start in neither run. Such
users are held back by their share of the cluster that the *other* piece needs, and no alternative for the first changes that.

## Wrong guesses, and faults

- **That the reserved start would be enough to choose by.** It counts whole limits, so the cluster that looks best seldom is. Most of the
  gain in a saturated site comes from asking whichever cluster's turn comes.
- **A start of "never" was allowed to change the choice at once.** A cluster whose clock is astray says never only for a part that has been aimed, so
  each combination looked better while it was not the present one, and the parent spun. Every change now waits at least half a second.
- **A comparison that began as a session opened was sent twice**, and two entries with one id broke the child's queue. The explorer found it twice in 6,000 seeds.
- **A failed job displaced a hold.** A child queues the part of a failed attempt in case it is requeued. That was harmless until such a
  part, being an ordinary job, could use its priority.
- **The audit took a lost decision for a promise**, because the one hold that was saved made up another of the job's combinations. A promise's line now says
  what was chosen.
- **A piece can now hold pieces**, so counting a request's messages could recurse as deep as the request was long.
