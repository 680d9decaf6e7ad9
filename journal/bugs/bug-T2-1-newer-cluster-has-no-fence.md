# Bug T2-1: a cluster that is newer than the backup had no fence

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** A released workflow ran beside its old piece there.

**Cause.** `Seed` returned early for a cluster with no rows.

**Fix.** It goes the same way as any other. The backup cannot say where its machines were, so its fence lasts the full 12 minutes, unless `--machines-are-off` is given.

**Test.** `TestAClusterThatIsNewerThanTheBackupIsRestoredWithAFence`.
