# `show` gave an ensemble's old limits

**Found by** a tester, which is a model, as a lead. A test then showed it.

**How it showed.** After `limit --to 1h`, a piece that had its own 20 minutes still showed them, though every task's piece had an hour.

**Cause.** The array's own spec got the new limit, and its pieces kept theirs.

**Fix.** They lose them, as the tasks' do.

**Test.** `TestAnEnsembleShowsItsNewLimitAndItsFirstPromise`.
