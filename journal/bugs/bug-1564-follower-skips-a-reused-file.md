# `tutti output -f` dropped the start of a job's output if it reused the last job's file

**Found by** a tester, which is a model, on real processes. The last release has it too.

**Cause.** The follower went back to the start only if a file had become shorter than its offset. A job that emptied it and wrote as much before the next look went unnoticed.

**Fix.** It keeps the last kilobyte that it read, and goes back when the file no longer has that.

**What failed.** We first went back on hearing of the next job. Another tester showed that this printed lines twice (1691), since files are read far more often than jobs are asked about.

**Test.** `TestAFileThatTheNextJobHasEmptiedIsReadOnceFromItsStart`.

**Cost.** A job that writes just what the last one did looks like no change, as it does to `tail -F`.
