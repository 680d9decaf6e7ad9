# T19-17: a lower workflow that was promised for tomorrow blocked a job that began today

**Found by.** A model tester, in the third pass. It came with our fixes of F178 and E46.

**How it showed.** The job was capped on an empty cluster.

**Cause.** The workflow was let in as if it would start at once, and a hold counts against the cap until it has run.

**Fix.** The hold yields to a higher priority, by [T19-1](bug-T19-1-hold-keeps-a-cap-from-a-higher-priority.md). At an equal priority it is still open.

**Test.** Those of T19-1.
