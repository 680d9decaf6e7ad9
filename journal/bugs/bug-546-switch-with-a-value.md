# `scancel --me=false` cancelled all of one's jobs

**Found by** a tester, which is a model, as a lead. Slurm refuses it.

**Cause.** The switch ignored its value.

**Fix.** It refuses one, and so do `sacct`'s `--allusers` and `--allclusters`.

**Test.** `TestASwitchThatPicksJobsTakesNoValue`.
