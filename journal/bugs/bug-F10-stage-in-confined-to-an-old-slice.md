# F10: A `prepare` was confined to a slice's old size

**Found by** a model that tested the real programs.

**How it showed.** After a machine's memory was raised, the command was killed for using it.

**Cause.** Its limits came from the site file that the agent had read at its start.

**Fix.** The scheduler sends them with the order, as for a script.

**Test.** `TestAStageInIsToldTheSizeOfItsSlice`.
