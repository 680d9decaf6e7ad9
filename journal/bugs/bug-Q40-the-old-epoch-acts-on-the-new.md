# Bug Q40, with A2: work from before a restore acted after it

**Found by** model testers, in three forms.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a whole restore, one cluster's epilog removed a workflow's folder while its piece on another was saving | The backup lacked the workflow. The parent looked only for attempts that clusters still listed, and a restored cluster lists none | A workflow of which there is no record may be on any cluster, so its epilogs wait for every cluster's fence | `TestNoEpilogRunsWhileAWorkflowThatTheBackupLacksIsSaving` |
| A signal in the restore's grace was acknowledged, and never came | Signals are numbered. The scheduler counted on from the backup's number, and the node took that for a repeat | A signal to an attempt of an earlier epoch is refused | `TestASignalIsRefusedWhileARestoreStopsItsJob` |
| `release --restored` ran a completed job again beside its dependent | The command listed the jobs before the other schedulers had said what they knew | Its request ends only a restore's hold, and waits for those answers | `TestReleasingAllThatARestoreHoldsWaitsToHearOfDependentsElsewhere` |

**Wrong guess.** We first meant only to delay the release until the answers had come. But the command has chosen its ids by then, and a release by id ends any hold. So the request itself has to say what it is for, which took a new field, `only_restored`.

**Not chosen.** Signals could have been numbered by epoch. But the attempt is being stopped, and a refusal needs no change to agents or watchdogs.

**Cost.** No signal reaches a job in a restore's grace. After `restore --group`, `release --restored` waits for every other scheduler, and a release by id does not.
