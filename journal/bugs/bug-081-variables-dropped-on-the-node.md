# 81, on the node: a user's own variables were dropped

**Found by** a model that ran users' tools against Slurm's commands.

**How it showed.** `SLURM_ARRAY_OFFSET` never reached the script, even as `--export=NAME=value`. Half of a sweep ran twice, and half never.

**Cause.** To drop an enclosing job's variables, the node went by how a name begins. A step in another het group
did the same, with every `SLURM*` and `TUTTI_*` variable that the script had set.

**Fix.** One list has the exact names that Slurm or Tutti set.

**Tests.** `TestAUsersOwnVariablesAreKeptHoweverTheyBegin`, and the last case of `TestSrunHeedsOrRefusesSlurmsVariables`.

**Cost.** A name that a later Slurm adds is inherited until it is put on the list.
