# F106: `tutti exec --node` had false variables

**Found by.** A model tester, at 1eb30806.

**How it showed.** On any machine but the script's, a command was told of 0 nodes and another port, and had none of the submission's variables.

**Cause.** Only the script's share is given the script and its setting. The others made variables from empty ones.

**Fix.** The visitor first asks the script's node for its variables, folder, umask and limits, as they apply to the named node. If that node is out of reach, the command runs without them, after a warning, and with no false ones.
Sending them to every share would multiply each start's traffic, and only the script's machine knows its port. The cost is a second visit for `--node`.

**Test.** `TestACommandHasTheScriptsVariablesOnEachNode`.
