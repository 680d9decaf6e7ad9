# Bug 5301: a lost array could not be cancelled, and a cancelled lost job was still called lost

**Found by** a tester, which is a model.

**How it showed.** After a cluster's restore, both got the answer for a lost id.

**Cause.** Agents told only their tasks' own ids, and only the cancel itself read its row.

**Fix.** They tell the array too. A task that is heard of after the cancel is killed as well. Such an id is then answered like a cancelled job that has expired.

**Test.** `TestALostJobOrArrayIsCancelledAndThenSaidToBe`.
