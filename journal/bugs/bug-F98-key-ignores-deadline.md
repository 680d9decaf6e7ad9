# F98: a key ignored a deadline, `TMPDIR` and `aftercorr`

**Found by.** A model tester, at 1eb30806.

**How it showed.** A repeat with another of these got the old job, and exit code 0.

**Cause.** Each can change by itself between two tries of one command, so the digests left them out.

**Fix.** A deadline is compared as a begin time is. The others have a digest of their own, which counts only between two commands whose origins differ.

**Test.** `TestAKeyIsRefusedForAnyEditOfItsJob`.
