# Q9: results ignored the umask, and anyone could read the names of failed files

**Found by** a model tester.

**How it showed.** With the umask 077, results from a partner or through ssh came home as 644. A job's reason and history named its files, and every user can read those.

**Cause.** The copy took its umask and group from the job's scripts, and a far script has neither. A copy's trouble was pasted into the public reason.

**Fix.** The submitter's umask and group are saved beside the folder, in `stage_home`. The far end of a copy uses that umask too, unless the script has its own. Words that may name files are saved apart, and only `Get` shows them, to the owner and admins.

**Test.** `TestResultsComeToTheFolderOfSubmissionWithItsUmask` and `TestOnlyItsOwnerReadsTheNamesOfAJobsFiles`.

**Cost.** Listings, events and notices say only which copy failed, even to the owner. `tutti show` and `tutti wait` say why. Jobs that finished before the upgrade keep their reasons.
