# Variables were dropped in silence at submission

**Found by** testers, which are models, on real processes.

**How it showed.** A sweep told its two arrays where to begin with its own `SLURM_ARRAY_OFFSET`. Half of the items ran twice, and half never. A variable with a Latin-1
letter vanished, even with `--export=DATA`.

**Cause.** An enclosing job's variables were told by 26 prefixes, which also matched users' own. The API's strings must be UTF-8, and the same filter hid that.

**Fix.** The filter uses the exact names that Slurm or Tutti set. Outside a job, where such a name can only be the user's, a warning names it. One that `--export`,
`--env` or a workflow file asks for gets a warning too. A variable that is not UTF-8 is refused if it is named, and otherwise left out with a warning.

**Turned down.** Refusing every such variable would let one stray value in a login stop all submissions. Carrying it needs a second list of bytes in the API, the rows and the orders.

**Test.** `TestNoVariableIsDroppedInSilence`.

**Cost.** New warnings on standard error.
