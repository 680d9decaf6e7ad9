# A move that is too small to make shuts a workflow out

**Found by** a tester, which is a model, on real processes, in checking a record of requests. The last release does the same. It is open.

**How it showed.** A promised workflow could have moved by 30 s, under a tenth of its wait, and so stayed. Another that fitted before it was shown as due on idle nodes, and never started.

**Cause.** `visitHeld` reserves the earlier room even if the gain is below `MoveGain`. No nudge follows, so the claim never ends. A reserved start ignores it, and a quote does not.

**A fix that is not yet in.** With the claim made only for an asked part, or for a gain of at least `MoveGain`, the tester's script passes. Nothing else has been run with that, and the claims of bugs 707 and 712 go through the same line.

**Test.** `TestKnownAMoveThatIsTooSmallToMakeShutsAWorkflowOut` is expected to fail.
