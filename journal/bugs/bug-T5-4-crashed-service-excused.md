# T5-4: a service that crashed was excused

**Found by** a model tester, in the fix of F25.

**How it showed.** It died of SIGSEGV, its reader exited with 0 at the end of the stream, and the workflow completed with 30 rows of 100.

**Cause.** The margin of 0.25 s excused every code but that of SIGKILL.

**Fix.** It excuses no signal but SIGPIPE.

**What stays.** A service that exits with an error of its own, under 0.25 s before the last piece exits with 0, looks just like one that saw that piece hang up. The workflow completes.

**Test.** `TestAServiceThatCrashesJustBeforeItsModelEndsFailsTheWorkflow`.
