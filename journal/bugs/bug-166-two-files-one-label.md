# `output` gave two files one label

**Found by** a tester, which is a model, as a lead. A test then showed it.

**How it showed.** The lines of `a/log` and `b/log` all began with `log:`.

**Cause.** The label was the last part of the path.

**Fix.** A file whose name an earlier one has is labelled with its whole path.

**Test.** `TestOnlyItsOwnerSeesAJobsFilesAndEachHasItsOwnLabel`.
