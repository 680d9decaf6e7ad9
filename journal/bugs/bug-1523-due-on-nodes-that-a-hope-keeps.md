# A job's reserved start is shown as now while a hope keeps its nodes

**Found by** a tester, which is a model, on real processes. It is open. The last release kept no such room, and started the job.

**Cause.** A pass keeps room for the earlier start that absent nodes would give a promised workflow. The copy from which reserved starts are shown does not. The wait is right, and the answer is not.

**No fix was tried.** Surveys use the same copy, and must not see other hopes' room.

**Test.** `TestKnownAJobIsShownAsDueOnNodesThatAHopeKeeps` is expected to fail.

**Since then.** Fixed. The plan that answers questions reserves hopes, and surveys do not.
