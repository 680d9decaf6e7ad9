# T6-2: a host's partner end left a workflow unknown, whose guest had completed

**Found by** a tester, which is a model. It came from the fix of F83.

**Cause.** The host no longer dismissed such a guest, so its home never saved that it had completed.

**Fix.** The host tells the home, and leaves its own record as it is. A new leader at home reads what was saved.

**Tests.** `TestAPartingSparesAWorkflowWhoseGuestHasCompleted`.
