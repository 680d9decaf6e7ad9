# T18-6: a node that was off through a restore is not replaced when it is declared dead

**Found by.** A model tester who read that fix.

**How it showed.** No replacement came in 225 s.

**Cause.** A restored job's replacements wait for every agent, or for the restore's fence.

**Fix.** The fence's row lists the machines that have been declared dead since it began, and those count as heard. A declaration from before the backup does not, since that machine may have come back.

**Test.** `TestARestoredJobsReplacementWaitsForNoMachineThatIsDeclaredDead`.
