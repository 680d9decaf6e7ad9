# Each test in namespaces of its own

## The problem

About 800 tests of real processes shared one range of ports and one `/proc`. Four chance failures of CI came from that, and Slurm reads all of `/proc` for each signal.
23 tests had parallel subtests and were not parallel themselves, so Go ran them one by one before any other. A failed test printed ten lines of each log, and then removed its folders,
so several causes were only ever inferred.

## The options

| Option | Verdict |
| --- | --- |
| Each site's constructor runs its test again in new namespaces, as `newNetwork` does | Not built. A helper can end its test only by skipping or failing it, so every pass would be shown as a skip |
| One process for each top-level test, each with its own `-test.parallel` | Not built. The sites that run at once would be the product of two bounds |
| **The same, with one set of file locks that bounds the sites of all processes** | Chosen. A lock goes with its process, so a crash loses none |
| Use namespaces wherever the tests run as root | No. Root in a container may not make them, and the README's command needs only Go. CI asks for them by a variable |

A failed test's site, working folder and Slurm cluster are now copied to `tutti-failed-*` in the temporary folder, less files of over 32 MB.

## What it found

The first 309 tests that ran in this way, six at a time on four crowded cores, had one failure. That was [a real race](bugs/bug-stall-taken-for-an-absent-reader.md).

The first full run took 22 minutes, where the last before it took 29. It failed `TestNoKeySkipsASchedulerThatIsBackOrOnlyAsksForAPause`, which passed 40 times of 40 by itself. Pausing its process
for 0.7 s gives the same failure, since a client waits only 0.5 s for a scheduler that has been silent. That the run had such a stall is inferred. The tests that had run one by one had left the
other packages nearly idle cores for their first minutes, and this change took that away. So those packages now run before `e2e`. The test is unchanged, and a stall of the host can still fail it.

## What is left

Subtests still share their test's namespaces. Tests still sleep while a lease grows, and some strike as soon as a script has written a file, when its start may not be saved.
