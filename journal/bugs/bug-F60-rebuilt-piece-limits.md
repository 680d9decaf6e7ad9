# Bug F60: a rebuilt workflow got its old piece limits back

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** Its limit had been raised before the start. After a restore of the parent its next run timed out.

**Cause.** A change of limit replaces a part's limit and not its pieces', which the restored parent copied.

**Fix.** A rebuilt piece takes its limit from its task, which is what was enforced.

**Test.** `TestARebuiltWorkflowHasTheLimitsThatItRanWith`.
