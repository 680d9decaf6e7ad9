# `tutti output -f` dropped the start of a job's output if it reused the last job's file

**Found by** a tester, which is a model, on real processes. The last release has it too.

**Cause.** The follower went back to the start only if a file had become shorter than its offset. A job that emptied it and wrote as much before the next look went unnoticed.

**Fix.** It also goes back when a job that empties its files first names one whose writers have all ended.

**Test.** `TestAFileThatTheNextJobHasEmptiedIsReadFromItsStart`.
