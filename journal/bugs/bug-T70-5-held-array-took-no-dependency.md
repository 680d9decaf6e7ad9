# T70-5: a held array could not be given a dependency

**Found by** a model tester, with `sbatch -H -a 1-3` and `scontrol update Dependency=`.

**How it showed.** The change was refused, since the array "no longer waits as a whole", though no task had started.

**Cause.** An array's dependencies keep out only tasks that are outside the queue. The check took "has an unmet dependency" for that, and a hold keeps them outside too.

**Fix.** The check asks whether every task is outside. An array whose tasks are in the queue, as with `--begin`, is still refused, and is now told to hold it first.

**Test.** `TestAHeldArrayTakesADependency`.
