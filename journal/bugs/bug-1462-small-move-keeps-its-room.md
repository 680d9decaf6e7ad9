# A move that is too small to make shuts a workflow out

**Found by** a tester, which is a model, on real processes, in checking a record of requests. The last release does the same.

**How it showed.** A promised workflow could have moved by 30 s, under a tenth of its wait, and so stayed. Another that fitted before it was shown as due on idle nodes, and never started.

**Cause.** `visitHeld` reserves the earlier room even if the gain is below `MoveGain`. No nudge follows, so the claim never ends. A reserved start ignores it, and a quote does not.

**Fix.** A hold claims earlier room only while it is asked about, or for a gain of at least `MoveGain`, for which it nudges. So every claim ends within a second or two.
The claims of bugs [707](bug-707-promised-workflows-do-not-move.md) and [712](bug-712-hold-misses-freed-room.md) go through the same line. Both are for moves that are worth making, and their tests pass as they were.

**Test.** `TestAMoveThatIsTooSmallToMakeKeepsNoRoom`.

**Cost.** A lower job may take room that was too little to move to, and would have been enough later, as the wait shrank.
On seed 1101 the wait ratio was 1.00 before, with 0.36 points of utilisation lost on Basalt. With this and several other changes it was 1.07, with 0.37. A run with this change alone did not finish.
