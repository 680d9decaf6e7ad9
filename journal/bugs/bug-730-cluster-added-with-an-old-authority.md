# A cluster that an old copy of the authority added could not have a machine replaced

**Found by** a tester, which is a model, on real processes. We had it as a lead. The last release has no marks of restores, and so did not have it.

**How it showed.** After a restore, a cluster was added with a copy of `authority.pem` from before it. A replacement replica with a credential from the later copy never filled.

**Cause.** The cluster's data had no mark of the restore, so the new replica took it for superseded.

**Fix.** The mark is also taken from the parent's first replica in the folder, and from the running parent: see [the fix to credentials](bug-420-credential-names-a-lost-cluster.md). `restored.json` will not do, since a restore that failed leaves one too.

**Test.** `TestAClusterThatAnOldAuthorityAddsBearsTheMarkOfTheRestore`.
