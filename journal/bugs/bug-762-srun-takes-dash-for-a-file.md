# 762: `srun -o -` and `-i -` used a file named `-`

**Found by** a tester, which is a model, beside a real Slurm. It also saw `-o old -i missing` empty `old` before it failed. The last release does both.

**Cause.** A step knew only `all` and `none`, and opened its input last.

**Fix.** `-` is the caller's own stream, and the input is opened first.

**Test.** `TestAStepOpensItsFilesAsSlurmDoes`.

**Cost.** A file of that name must be called `./-`.
