# An exit that had been heard was undone by an agent's old disk

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** A script exited with 0, and its agent said so. The machine died in the grace of a leftover process, and came back on an older copy of its disk. The job ran again.

**Cause.** The new agent concluded from the old record that the node had failed, and dated that before the exit. An empty disk was already harmless.

**Fix.** A share's row says whether its outcome was no loss. A watchdog never goes back on an outcome, so a loss that is reported after that is ignored.

**Test.** `TestAnExitThatWasHeardOutlastsAnOldDisk`.

**Cost.** One field in a row.
