# T18-1: seven seconds of a failing `prepare` failed a running job

**Found by.** A model tester who read that fix.

**How it showed.** A `replace` job lost a node while its data was away for 15 s. It was stopped, staged in again at once, and failed for good.

**Cause.** My fix for T9-6 (4715cc4a) counted each failed stage-in as a loss. They came a second apart.

**Fix.** They are not counted. Each is told in the history, the next follows in 10 s, and the job waits as long as for any replacement.

**Test.** `TestAJobWhoseReplacementsCannotStageInFailsAndSaysWhy`.
