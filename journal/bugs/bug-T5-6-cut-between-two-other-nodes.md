# T5-6: a cut that spares the script's node fails a job for good

**Found by** a model tester.

**How it showed.** A cut of 15 s between the second and third nodes of a job failed it, and its dependent was cancelled.

**Cause.** The roll call of [E11](bug-E11-failure-in-a-cut.md) dials only from the script's node.

**Fix.** None. It stays open, and was not tried. Every node would have to dial every other at each failure.

**Test.** `TestKnownAPieceThatFailsWhileItsPartnerIsCutOffFailsItsWorkflow` is expected to fail, for another cut that no roll call crosses. This form has no test of its own.
