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

## Simulations first

Later the explorer's tests became the longest step, which nobody had seen, since `go test ./...` prints only at its end. Most play one seed, and they ran in turn: 24 minutes on crowded cores, with 1.4 cores busy. They now run side by side.

They also shared ten cores with the tests of real processes, which judge time. So the packages that run in virtual time now go first, in one pool of cores with the linters and the model. The README's command then finds their results in Go's cache.

**No run of the outside check is safe beside other work.** With the other 24 cores full, the host kept 12% of the machine's time, and three rules on the speed of answers failed just where its probe saw stalls. With the other work confined to 12 cores it passed.

**Two tests were wrong,** and showed it only on crowded cores:

- The fence's test took 100 ticks of 0.1 s to last under 20 s. They took 21. It now measures the ticks. Our first repair split them at the freeze, and failed a full run too: one tick had read the clock before the freeze, and was written after it.
- A mock of the API slept under its lock, so the client's tries queued up behind each other.

A third was wrong on quiet cores too, once in a full run and never in 3,600 repeats. In the mock of the API every replica said that it led. So after a stall of 200 ms the client took another for the new leader, and rightly sent its cancel again, which the test counted.
Only the first replica now leads there. A test with a slow leader fails with the old mock.

With nothing else running, a full run takes 22 minutes: 6.5 for the first steps, 5 for the outside check, and 10 for `e2e`. The fence's 17 run beside those. The aim of 15 needs the tests that sleep to move into virtual time.
