# A key was refused once its client had been upgraded

**Found by** a tester, which is a model, in reading new fixes. A user with `SLURM_CPU_BIND` set submitted through the last release's client, and repeated the command through this one. It was "a different job".

**Cause.** The old client dropped that variable, and the new one sends it. Keys that the last release had *saved* allowed for that. A key that its client makes on an upgraded site is saved in the new form, which did not.
I first read the allowance, and thought that the find was already fixed.

**Fix.** If only one of two tries has an origin, a `SLURM_` variable that only one of them has does not count.

**Test.** `TestAKeyOutlastsAnUpgradeOfItsClient`.

**Settled** by [giving no success to a key in doubt](../keys-in-doubt.md).
