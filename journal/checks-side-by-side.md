# Running the checks side by side

## The problem

`.ci/run` took 27 minutes on 32 cores, one step after another, and never called `check run`. Most of its steps wait more than they compute.
The fence's tests wait 15 minutes, and began only after the other tests.

## The options

| Option | Verdict |
| --- | --- |
| Shorten the fence for its tests | They are the only ones that try the real ten minutes |
| Start every step at once | Not tried. Tests of real processes judge times, and [have failed on crowded cores](three-failures-on-crowded-cores.md) |
| **Five lanes, each with its own cores and network** | 17 minutes with a warm build cache and other work on the machine, with the outside check and a larger model added |

| Lane | Cores | Ended at |
| --- | --- | --- |
| real Slurm, seven tests at a time | 6 | 1,017 s |
| the fence | shared | 920 s |
| the tests, and then the benchmarks | 12 | 478 s |
| the outside check, and then the release | 8 | 425 s |
| the linters, the browser, MPI, Python and the model | 6 | 372 s |

So Slurm's lane then got two of the tests' cores, and nine tests at a time. With more tests, two of which waited three minutes to fail, it took 1,069 s.
The fence is the floor. The quick tier takes 73 s on four cores, with no result cached.

## What failed

Every step that opens ports first had a network with only loopback. Open MPI's own launcher refuses to start there, so the MPI tests stay on the machine's.

On fewer than 32 cores, or without root, the lanes take turns. On fewer than 8 the outside check is counted as skipped, since its load alone needs five.
