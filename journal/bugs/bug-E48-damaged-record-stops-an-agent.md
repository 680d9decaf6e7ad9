# E48: A damaged record kept an agent from starting

**Found by** a model that tested the real programs.

**How it showed.** All its nodes stayed down until someone removed the record.

**Cause.** The refusal dated from when nothing could find such a script's processes. The folder's tag now can.

**Fix.** The record counts as lost. Its processes are killed by that tag, and it is removed.

**Test.** `TestADamagedRecordWithNoWatchdogHasItsScriptKilled`.
