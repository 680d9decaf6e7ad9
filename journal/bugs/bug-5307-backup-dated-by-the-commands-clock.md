# Bug 5307: a restored host charged a running guest its whole limit

**Found by** `check run --plan partners`, in three runs of three.

**How it showed.** A run of 7 s was billed 40 s.

**Cause.** Runs are charged up to the backup, which was dated by the clock of the machine that took it. That site's time was minutes behind.

**Fix.** The command asks a leader for site time, and saves the difference.

**Test.** `TestABackupIsDatedInSiteTime`.
