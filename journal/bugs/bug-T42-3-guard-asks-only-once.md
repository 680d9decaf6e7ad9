# T42-3: a guard asked Slurm only once in a silence

**Found by.** A model tester, on a real Slurm. It is the rest of T38-4.

**How it showed.** A `slurmd` died, the job was suspended, and the node was set down 12 s later. Its task went on writing beside the next attempt.

**Cause,** by reading. The guard asks after 7 s of silence, hears that the job is suspended, and keeps that answer.

CI then showed another form. While the host stalled, two guards in `TestBridgeEmptiesANodeThatIsSetDownOnceItsSlurmdHasDied` left their tasks for two minutes, as they do if their one question has no answer.

**Fix.** A guard asks every 10 s for as long as its pilot is silent. That is a dozen `squeue`s from each before the usual node timeout.

**Test.** `TestAGuardAsksSlurmAgainWhileItsPilotStaysSilent` fails without the fix.
