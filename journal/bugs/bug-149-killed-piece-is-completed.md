# A piece that Slurm had killed was `completed`

**Found by** a tester, which was a model, on real Slurm. The script was `srun work; echo finished`. Slurm ended the job for a failed node, `srun` returned, and the script exited with 0 before the pilot had its SIGTERM.
On a loaded machine that happened 5 times in 9, and always while the first node's `slurmd` was restarting.

**Cause.** Only failures were suspected of being Slurm's doing. My fix of `scancel` had kept that.

**Fix.** As soon as a script exits, its pilot asks the controller for the job's state. If Slurm has ended the job, the exit says nothing, and Slurm's verdict counts. The bridge could ask instead, as it does for
failures. But it may be away for minutes, and a node that fails in that time would then run a completed script again. The pilot's question leaves milliseconds for that.

**Cost.** One `squeue` for each piece's end. With the controller down, the end is told 3 s later.

**Test.** `TestBridgeRunsAgainWhateverAScriptMakesOfALostNode`, on real Slurm.
