# F107: `srun --pty` in a job dropped its options

**Found by.** A model tester, at 1eb30806.

**How it showed.** It ran on a node that `--exclude` named, and without what `--export` gave.

**Cause.** A terminal's command is a visit with no srun behind it, and only a few options were read for it.

**Fix.** `--export` was mended with F108. The line is now read as a step's is: `--exclude`, `--relative` and `--time` are honoured, and a step's refusals and warnings apply. Options about streams and `--gpu-bind` are refused, outside a job too, and so is a number of GPUs other than the job's. `--gres=none` is honoured. `--mpi` needs nothing, since one task is a whole world. A first fix only warned of these.

**Test.** `TestATerminalInAJobDropsNoOption`.
