# A workflow file read `after = 17000_1` as job 170001

**Found by** a tester, which is a model, as a lead. The last release does the same.

**Cause.** TOML lets underscores stand between digits, so the usual name of an array's task is a number, and may be another job's id. In the same file, a piece's `limit = "0s"` was taken for none, though the flag refuses it.

**Fix.** An id whose first underscore follows more than three digits is refused. Ids begin at 1000, so `17_000` is still a mark of thousands. A piece's limit must be above 0.

**Test.** Two cases of `TestLoadRefuses`.
