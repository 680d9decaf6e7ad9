# A workflow whose Slurm node died near its limit ended as `timeout`

**Found by** the explorer, in 3 of 3,000 new seeds with `--slurm`. The last release has it too.

**How it showed.** A piece's first node died, and Slurm's limit for the job came before either Slurm or the bridge had given the node up. The workflow ended as `timeout` after a second of work, and did not run again.

**Cause.** Any verdict of Slurm's was taken as the cause of the end. But the bridge sets Slurm's limit beyond the piece's own, which the pilot enforces. So a job meets that limit only if its pilot is dead, or is keeping
an ending back for a silent node, or cannot leave its receipt. A script that had failed by itself became a `timeout` in the same way.

**Fix.** Slurm's limit is a verdict only if it came before the piece's own, as when an admin shortens it. Otherwise the pilot's word counts, and with none the node is lost.

**What failed.** The first fix saved whether a node had been silent while Slurm showed the job as running. It needed a new field, and it missed the third seed, in which the bridge was cut off for all of that time. Comparing the two limits needs no witness.

**Tests.** `TestSlurmsLimitIsNoVerdictOnceThePiecesOwnHasPassed`, and the seeds 7000547, 7001057 and 7002376 in `TestSeedsWithSlurmThatOnceFailed`. An older test had left a job's end at its limit when Slurm ended it. It now dates the end, as Slurm does, and asserts what it did before.

A tester, which is a model, then showed on real Slurm that it works for a first and a second node, and [where it does not](bug-885-timeout-on-a-receipt.md).
