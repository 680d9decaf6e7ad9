# Bug 5302: a lost node that came back staged in under one number, and ran under another

**Found by** a developer, which is a model, while reading for T14-1.

**How it showed.** Two nodes were lost, and the second came back first. It replaced the first, and kept its own place in the job's list.

**Cause.** Vacancies were filled oldest first, and numbers are looked up by node.

**Fix.** Such a node replaces itself. A replacement that is already staging in for it keeps its number, under the other's name.

**Test.** `TestALostNodeThatComesBackAmongOthersStagesInUnderTheNumberThatItGets`.
