# `scancel $SLURM_JOB_ID.0` ran the workflow again

**Found by** a tester, which was a model, on real Slurm. A script cancelled what it took for its first step. Minutes later the workflow was killed, and ran again.

**Cause.** Step 0 is the guards'. With them gone no lease could be confirmed, so the one that they had ran out.

**Fix.** The pilot starts new guards whenever their step ends, and the lease stands still meanwhile. The guard on the first node also used to stop the script whenever its input closed, on the
guess that the pilot had died. It now checks a lock that a live pilot holds.

The script's own steps are still numbered from 1. `srun` has no way to start an unnumbered step on every node.

**Test.** `TestBridgeRunsOnceWhateverAScriptDoesToItsJob`, on real Slurm.
