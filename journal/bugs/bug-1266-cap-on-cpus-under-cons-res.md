# Under `select/cons_res`, `MaxCPUsPerNode` still left workflows waiting

**Found by** a tester, which is a model, on real processes, in reading the fix to bug 1023. The last release does the same.

**Cause.** That fix read the cap only under the one plugin that we had tried. The older one refuses a whole node in the same way.

**Fix.** It is read under both.

**Test.** `TestACapOnCPUsIsNamedIfItLeavesNoWholeNode`.
