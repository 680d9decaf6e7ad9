# T34-1: a timed node's late epilog overwrote a job's saved results

**Found by.** A model tester. It came with an attempt at T28-5.

**How it showed.** With no fault, an epilog packed a node's scratch into the job's folder. Another node then ran that job's prolog and epilog, and left an empty archive.

**Cause.** A node is timed with a real job's id. The attempt moved its epilog from before the job's own to after it. We had thought only of epilogs that delete.

**Fix.** d889f8c4 undoes the attempt, since this epilog works in the release, and the loss is no milder.

**Test.** `TestKnownATimedNodeRunsItsEpilogBesideTheJob` fails the build if that order changes again.
