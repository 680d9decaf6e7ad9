# `wait --for promise` on an ensemble waited for a start

**Found by** a tester, which is a model, as a lead. A test then showed it.

**How it showed.** With its tasks promised for ten minutes later, the command waited those ten minutes.

**Cause.** A promise is a task's own, so the array is never in that state.

**Fix.** While an ensemble waits, the command lists its tasks, and returns at the first promise, as `--for start` does at the first start. That costs a listing for each look.

**Test.** `TestAnEnsembleShowsItsNewLimitAndItsFirstPromise`.
