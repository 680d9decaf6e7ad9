# A sound long job could be held for its nodes' failures

**Found by** the developers, who are models, and had written it into the manual as a limit.

**Cause.** Every lost node used one of five tries, and only a release gave them back.

**Fix.** Each whole hour for which the lost attempt had run gives one back. So only losses that come in quick succession hold a job.

**Tests.** `TestALongJobIsNotHeldForNodesThatFailHoursApart`.

**Cost.** A job that brings down a node after more than an hour is never held. It is charged for those hours. Five quick losses still hold a sound job, since nothing tells them from a job that crashes its nodes.
