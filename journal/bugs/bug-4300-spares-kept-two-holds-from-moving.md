# Spares kept two promised workflows from moving, and the site stood idle

**Found by** a tester, which is a model, on real processes. Three clusters ran nothing, with six jobs waiting and the first start 100 s away. The run had restored its parent, which was the first guess, and wrong.

**Cause.** Holds of 3 and 4 nodes shared 8 that have a prolog. The second's two spares overbooked the plan, as spares may. So the first no longer fitted in its own span, and found no earlier start.
The second could not pass the first's spares. In the simulator both then waited until 313 s, for nodes that were free at 54 s.

**Fix.** A hold that looks for a move overlooks what spares overbook within its own span, since it takes no more there by moving. Overbooking by failed nodes still stops it.

**Test.** `TestTwoPromisedWorkflowsMoveThoughTheirSparesDoNotFit`.
