# 441: `srun --export` cut a quoted value at its first comma

**Found by** a tester, which is a model. With `--export=ALL,LIST="a,b,c"` the task got `"a`. The last release does the same.

**Cause.** `srun` split the list by itself, and knew no quotes.

**Fix.** It uses `sbatch`'s function.

**Test.** `TestSrunExportsAQuotedValueWhole`.

**Cost.** None.
