# Two things that a restored parent forgets

**Since fixed, as [E23](bug-E23-restored-parent-forgets-a-grace.md) and [E8](bug-E8-rebuilt-keep-waiting.md).** Both need the loss of all the parent's disks, and `restore --group parent`. [The last run](../the-last-seeds.md) found them too late for a change of what clusters save.
Each cause was read from the seed's log, and was not tried by an experiment.

## A cancelled piece's grace

`tutti explore --seed 19219531973991374`. A workflow with a grace of 20 s is cancelled at 25.5, and the backup is taken at 30.1. One piece ends at 33.75, and the parent is lost at 40.6.
The other two end later, and their clusters correct the restored parent's bill. The first piece's cluster does not. The bill is 72.1 node-seconds and should be 80.3: it lacks that piece's 8.2 s of grace. No work is lost.

**A fix** would have a cluster keep a cancelled piece's end until the whole attempt has ended.

**Test.** `TestARestoredParentChargesAGraceThatEndedAfterItsBackup`, which plays that seed.

## `keep_waiting`

`tutti explore --seed 27373441486101421`. A workflow that the backup lacks is being requeued when the parent is lost. It is rebuilt from its clusters, which are never told of `keep_waiting`, and held.
An admin then gives it a new dependency, which fails. It is cancelled, though it had asked to go on waiting. Its first run had been stopped, so the job must be submitted again.

**A fix** would send the option to the clusters, or have every rebuilt workflow keep waiting.

**Test.** `TestARebuiltWorkflowKeepsWaitingIfItAskedTo`, which plays that seed.
