# T5-4: a service that crashed was excused

**Found by** a model tester, in the fix of F25.

**How it showed.** It died of SIGSEGV, its reader exited with 0 at the end of the stream, and the workflow completed with 30 rows of 100.

**Cause.** A failure up to 0.25 s before the last completion counted as after it.

**Fix.** That margin is gone, so [F25](bug-F25-service-after-model.md) is open again.

**Test.** `TestAServiceThatCrashesJustBeforeItsModelEndsFailsTheWorkflow`.
