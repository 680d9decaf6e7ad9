# F115: a visitor's command that overran memory had the script killed first

**Found by.** A model tester, at 1eb30806.

**How it showed.** `tutti exec` of a large command failed a batch job for good, and ended an `salloc` session.

**Cause.** A visit's supervisor opened `oom_score_adj` after its change of user, which the kernel forbids. A `ready` command never had the score either.

**Fix.** `becomeOwner` opens the file, so no caller can get the order wrong. `ready` commands get the score too.

**Test.** `TestAllOfAnOwnersCommandsDieFirst`.
