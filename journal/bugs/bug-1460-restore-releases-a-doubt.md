# A restore released a workflow that may have completed

**Found by** a tester, which is a model, on real processes, in checking a record of requests. The last release has no such hold.

**Cause.** A restore drops a cluster's rows of the lost attempt. The parent took that for word that the silent machine had failed, and ran the workflow again.

**Fix.** A cluster that has only forgotten the attempt leaves the hold to the owner.

**Test.** `TestADoubtOutlastsAClusterThatHasForgottenTheAttempt`.
