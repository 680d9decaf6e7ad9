# T3-8: `--limit` did nothing to some files

**Found by.** A model tester, at 2c2c5b72. The last release has it too.

**How it showed.** The job timed out at the file's limit.

**Cause.** The flag set the limit of pieces that have none, and all had one.

**Fix.** It then replaces theirs. If only some have one, they keep it, as before.

**Test.** `TestTheLimitFlagOverridesAFileWhosePiecesAllHaveTheirOwn`.
