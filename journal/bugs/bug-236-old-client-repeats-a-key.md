# One key made two jobs when an older client repeated the command

**Found by** a tester, which is a model, on real processes, in reading new fixes.

**How it showed.** With no fault, a script that listed two clusters and fitted one went to the parent from this release, and to that cluster from the last.

**Cause.** [Our fix](bug-075-key-makes-second-job.md) sent every list to the parent. We had seen this and let it stand as the smaller evil, which was wrong: it needs no fault.

**Fix.** While all of a list answer, the job goes where it always did. The price is a rarer case, which that page describes.

**Test.** `TestAListThatComesToOneClusterIsTheParentsOnlyIfAnotherIsSilent`.

**Settled** by [giving no success to a key in doubt](../keys-in-doubt.md).
