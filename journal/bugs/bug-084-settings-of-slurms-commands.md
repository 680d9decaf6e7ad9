# Slurm's commands misread or ignored settings

**Found by** testers, which are models, on real processes.

**How it showed.** `SBATCH_NO_REQUEUE=false` turned the option on. An admin's `scontrol uhold` could not be released by the owner.

**Cause.** Any value but `0` and `no` counted as on. `uhold` was another word for `hold`, and the scheduler told the two kinds apart only by who asked.

**Fix.** As Slurm 22.05 did when we tried thirteen values, only an empty one, `yes` or a number other than 0 turns a switch on. `true` does not, so it gets a warning.
An update can ask for the owner's kind of hold, which an admin may also put in place of an admin's. Going through Slurm's manual pages found the variables of
[`scancel`, `squeue` and `sinfo`](bug-077-scancel-ends-jobs-not-named.md), and three of `sbatch`'s that now get their options' warnings.

**Tests.** `TestASwitchsVariableIsReadAsSlurmDoes` and `TestAnAdminMayHoldAJobAsItsOwnerWould`.

**Cost.** One field in the API. `SBATCH_WAIT=true` no longer waits.
