# T40-5: after its host's parent was restored, a guest ran beside its own stage-in

**Found by.** A model tester, on the unchanged programs.

**How it showed.** The backup lacked the guest, which was staging in. Its home tried again at once, under a new guest id, and completed. The old command's trap then removed the result.

**Cause.** A host tells its homes that it is fenced while it seeks lost guests. It ceased to once their holds had ended, though they lingered.

**Fix.** A guest is sought until nothing of it remains, by the rule of [T40-1](bug-T40-1-lacked-workflow-frees-its-dependents.md). The cluster's report ends that wait.

**Cost.** Other workflows that wait for that fence wait for the guest's stage-in or epilog too.

**Test.** `TestARestoredHostSeeksGuestsUntilALackedOnesStageInHasEnded`.
