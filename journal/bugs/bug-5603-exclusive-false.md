# `--exclusive=false` did not override a directive

**Found by** a tester (a model), as a lead.

**How it showed.** A script with `#SBATCH --exclusive` still took whole machines.

**Cause.** Flags reach the reader as sbatch's options, and that one has no opposite.

**Fix.** The request says so in a field. Clearing it afterwards would be too late, since it decides the job's shape.

**Test.** `TestCheckNeedsNoServer`.
