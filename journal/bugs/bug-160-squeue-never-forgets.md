# `squeue -j` of a finished job succeeded for ever

**Found by** a tester, which is a model, as a lead. A test then showed it.

**How it showed.** A tool that polls until `squeue -j ID` fails, as it does once Slurm has forgotten the job, never ended.

**Cause.** Tutti forgets no job, so the answer was always an empty table.

**Fix.** Unless `-t` asks for a final state, one job that ended over `MinJobAge` ago is an invalid id. Such a tool waits that hour, where Slurm's default is five minutes.
It cannot be sooner, because Slurm too succeeds for a job that has just ended.

**Test.** `TestSqueueForgetsAJobThatEndedLongAgo`.
