# 850: an exit that the scheduler had saved was undone by its agent's old disk

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-660-exit-unsaved-during-the-roll-call.md). The machine died in a slow roll call, and came back on a disk that was old, or had been full. The job ran again. The last release runs it once with the old disk.

**Cause.** A foretold exit counted only if its agent fell silent or knew nothing of the share. One that reported a loss was believed. [The rule](bug-703-exit-undone-by-an-old-disk.md) that an agent cannot go back on an outcome was made at the same time, and neither change knew of the other.

**Fix.** A report of a loss first makes the foretold exit count, and that rule then covers it.

**Test.** `TestAForetoldExitStandsIfItsAgentComesBackOnAnOldDisk`.

**Cost.** None.
