# Anyone could read the paths of a started job's output

**Found by** a model, while it wrote [the outside check](../independent-check.md).

**How it showed.** `tutti show` gave any user the output and error files of anyone's job, and so its folder. `scontrol` and `Details` hid the same paths.

**Cause.** Only the spec went through the filter for strangers. The paths are also in each run.

**Fix.** One function takes both out of a described job, at the parent and at a cluster. `tutti output` of another user's job exits with 3, where it would now have found no file.

**Test.** `TestOnlyItsOwnerSeesAJobsFilesAndEachHasItsOwnLabel`.

**Cost.** A colleague can no longer use `tutti output`, even on a file that they may read.
