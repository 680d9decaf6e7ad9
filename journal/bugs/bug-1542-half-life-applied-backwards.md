# An edit of the half-life was applied backwards

**Found by** a tester, a model, on real processes.

**How it showed.** After `half_life` was raised, an idle user's usage went from 0.03 back to 40, while an active user's stayed at 5. The one who had used more went first.

**Cause.** A usage row is saved only when its user's usage changes. A new leader decayed it from then to now by the half-life of its own site file, which is a different stretch for each user.

**Fix.** A row says under which half-life it was saved, and decays by that until a leader loads it. A leader with another half-life saves it afresh, so the new one counts from then on.

**Test.** `TestAnEditOfTheHalfLifeCountsFromThenOn` raises it and lowers it, and changes the leader again.

**Cost.** One optional field, and one write for each user after an edit or the upgrade.

**What is left.** A row of an earlier version does not say, so it is taken to have the half-life of the first leader that loads it: an edit made in the upgrade itself still counts backwards (`TestKnownAnEditOfTheHalfLifeInAnUpgradeCountsBackwards` is expected to fail).
A leader whose clock is a guess does not save the rows afresh, so an idle user's old half-life then counts until the next leader.

**Later.** Both are [fixed](../vouching-for-clocks.md#the-half-life), unless the site file was edited in place.
