# `sbatch -d "afterok:A B"` ran the job though B had failed

**Found by** a tester, which is a model, on real processes. Ids that a shell had joined with spaces were taken as `afterok:A,afterany:B`, with no warning. Slurm refuses them.

**Cause.** The list was split at white space as at commas, and a bare id means `afterany`.

**Fix.** A bare id that follows a kind after white space is refused. Lists in which each word has its kind, or none has, are read as before.

**Test.** `TestAnIDAfterASpaceDoesNotBecomeAfterany`.

**Cost.** Such a command now fails, and says to use colons.
