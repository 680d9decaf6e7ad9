# Bug T11-5: a restored cluster forgot that a running job had been given more time

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** When its agent fell silent past the old limit, it ran beside itself. In T11-6 it got no more renewals, and froze.

**Cause.** The limit that agents report was read only for starts after the backup.

**Fix.** An inventory's longer limit becomes the job's, as an extension does.

**Test.** `TestARestoredClusterLearnsOfALongerLimit`.
