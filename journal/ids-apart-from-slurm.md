# Ids that no real Slurm has

**The problem.** A script can always reach a real Slurm's `srun` or `scancel`, and hands it Tutti's id. With Slurm 22.05 and ids from 1001, all four routes of
`TestABridgelessSitesScriptsReachNoJobOfARealSlurm` did harm: two ran a step in the owner's unrelated job, and two cancelled it. The other way round, `--after 1002`
waited for a stranger's job. With long ids, none does. Hooks in shells and settings of Open MPI had failed ([26](bugs/bug-026-srun-lost-from-path.md), [90](bugs/bug-090-another-srun.md)).

| Where ids are long | Against it |
| --- | --- |
| On a site with a bridge | A site that is leaving Slurm has its commands on every node, and no bridge |
| Where an agent finds Slurm's commands | It can be installed later, or come from a module. The scheduler gives ids before it has heard any agent |
| Everywhere, with `short_ids` to turn it off | Ten digits to type. This was chosen |

| First id | Apart from |
| --- | --- |
| 2^26 | a Slurm by itself |
| 10^9 | that, and a federation's first 13 clusters, for 3.3 million jobs. It reads as the short id with a prefix. This was chosen |
| 2^32 | no more, since Slurm's commands keep 32 bits |

Past 2^32, the ids whose low 32 bits are below 2^26 are skipped, which is 1 in 64. An array never straddles such a range.

**Restores.** A restored site's numbers follow the clock, and a skipped range is 13.4 s of it. Waiting that out would time out submissions after 1 restore in 64.
Not waiting would let the next restore reuse ids. So the clock's numbers are squeezed into the rest of each round. They are never lower than before, and still last until 2082.
The rate falls from 5,000 to 4,920 a second, and the largest array may wait 8 s and not 4.

**Old ids** stay valid, and an upgraded site jumps at its next job. So a lower id no longer surely exists, and a dependency on a short one is checked with its scheduler.

**What stays.** Jobs that were queued before the upgrade keep their short ids. A script that chooses another `srun` gets that one's error.
The simulator keeps short ids, so that its seeds keep their meaning.

**The default was the less tested,** since the end-to-end tests set `short_ids`. They now have long ids. Two tables had faults: `squeue -O JobID:8,NumNodes` ran the id into the count,
and an array's tenth task pushed `sacct`'s columns from under their dashes. The option stays: it is five lines beside a switch that the simulator needs anyway.
