# Bug T11-3: a restore killed a job for another job's absent node

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** The backup's job had ended, its script's machine was off, and a later job ran on one of its nodes. That one was killed at the node timeout.

**Cause.** The node was kept for the silent script, and a find is adopted only on free nodes.

**Fix.** A node that is only kept gives way to a find. The lost scheduler had freed it.

**Test.** `TestAJobIsAdoptedOnANodeThatTheBackupKeepsForASilentScript`.
