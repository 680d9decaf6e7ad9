# `scancel` of a renamed piece is missed while its bridge is away

**Found by** a tester, which is a model, in reading new fixes. Once Slurm has forgotten the job, the workflow runs again. The last release does the same.

**Cause.** The reaper pairs a job with its receipt by name. The receipt could carry its pilot's number.

**Not fixed,** and no test shows it yet: it was found too late for a change to be tested.
