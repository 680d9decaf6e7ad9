# T21-6: a restore killed the attempt that followed one on a silent machine

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** It was adopted, and "lost a node" in the same second.

**Cause.** The lost run still counted, so the new shares were killed as its doubles.

**Fix.** A find discounts its job's lost runs, and adoption clears their fence.

**Test.** `TestAnAttemptThatFollowedOneOnASilentMachineGoesOnThroughARestore`.
