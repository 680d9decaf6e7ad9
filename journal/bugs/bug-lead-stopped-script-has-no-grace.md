# A script that its owner had stopped had no grace

**Found by** a model tester.

**How it showed.** After SIGSTOP and a cancel, its SIGTERM trap never ran.

**Cause.** Nothing let it go on.

**Fix.** A process that `tutti signal` has stopped gets SIGCONT with its SIGTERM.

**Test.** `TestAScriptThatItsOwnerHasStoppedHasItsGrace`.
