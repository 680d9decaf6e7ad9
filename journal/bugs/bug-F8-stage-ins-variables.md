# F8: A `prepare` lacked its script's variables

**Found by** a model that tested the real programs.

**How it showed.** It had no `TUTTI_PIECE_NAME` or `SLURM_NNODES`, and a false `TUTTI_PORT`.

**Cause.** It had a prolog's variables, and the rest were made from a meeting that did not exist yet.

**Fix.** It gets all of the script's that are known before the start, from the same functions. Those of the meeting are left unset.

**Test.** `TestAPieceThatWaitsStagesInWithItsScriptsVariables`.
