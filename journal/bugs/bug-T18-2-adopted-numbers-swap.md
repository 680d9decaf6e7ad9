# T18-2: an adopted job's nodes swapped numbers

**Found by.** A model tester who read that fix.

**How it showed.** One node had been replaced, repaired, and then taken to replace another. After a restore, two nodes ran on each other's data.

**Cause.** Recruits took their numbers in the order of their nodes.

**Fix.** At first they took them in the order of their starts. Now [each order has its number](bug-T14-1-adopted-run-has-no-numbers.md).

**Test.** `TestAnAdoptedJobsNodesKeepTheirNumbersAfterManyReplacements`.
