# T3-5: `--kill-on-invalid-dep=false` meant yes

**Found by.** A model tester, at 2c2c5b72. The last release has it too.

**How it showed.** A job that was meant to wait was cancelled.

**Cause.** Any word but `no` was taken for `yes`.

**Fix.** Other words are refused.

**Test.** `TestKillOnInvalidDepTakesOnlyYesOrNo`.
