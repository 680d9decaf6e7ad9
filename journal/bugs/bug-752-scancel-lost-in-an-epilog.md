# `scancel` of a piece was lost if the bridge went down during the epilog

**Found by** a tester, which is a model, on real Slurm. The last release has it too. The bridge came back after Slurm had forgotten the job, and the cancelled workflow ran again.

**Cause.** Slurm shows why it ended a job only after the epilog, so the bridge must dismiss the pilot before it knows. A dismissed pilot left no receipt, and the reaper had nothing to write the verdict on.

**Fix.** A pilot that is dismissed while its job is completing and its outcome is open is asked for a receipt.

**Turned down.** Holding the workflow as one whose end nobody knows needs no new message, but its owner had said what to do.

**Test.** `TestBridgeLearnsOfAScancelIfItGoesDownDuringTheEpilog`.

**Cost.** One held job, for a few seconds, for each piece that Slurm ends. It is one more field in a pilot's orders, which an older pilot ignores.
