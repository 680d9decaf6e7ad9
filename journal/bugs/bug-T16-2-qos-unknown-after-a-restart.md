# T16-2: a bridge that starts while `slurmdbd` hangs fails pieces that their QOS allows

**Found by.** A model tester.

**How it showed.** A piece whose QOS may pass its partition's limit failed for good, as over that limit.

**Cause.** No answer from the database reads as "no QOS has such leave".

**Fix.** None yet. Such a piece should wait. Assuming the leave would promise starts that Slurm refuses.

**Test.** None yet.
