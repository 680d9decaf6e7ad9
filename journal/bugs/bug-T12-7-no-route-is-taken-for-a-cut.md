# T12-7: a route that never existed is taken for a cut

**Found by** a model tester.

**How it showed.** Two of a job's other nodes never had a route to each other. Its script exited with 3 by itself, and the job was held instead of failed.

**Cause.** Since the fix of [E11](bug-E11-failure-in-a-cut.md), the nodes try each other after a failure. `cutAmong` does not know which could do so at the start.

**Still open.** The manual now asks for routes between all of a job's nodes. A first round of tries at the start, as between pieces, has not been tried.

**Test.** `TestKnownTwoNodesThatNeverHadARouteAreTakenForACut` is expected to fail.
