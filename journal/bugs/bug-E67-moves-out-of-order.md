# E67: a lower hold moved into room that a higher one could have had

**Found** as the rest of [bug 4100](bug-4100-moves-out-of-order.md).

**A wrong measure.** We first counted an owner's workflows that started out of order, and a first try changed that little. Some such pairs are lawful: the higher one does not fit before the lower one's promise.
So we counted, with the plan's specification, the promises and moves that took room to which a higher hold could have moved.

**Cause.** A hold rested after a failed move. Often that had failed for a third hold's old room, which came free a moment later, and went to the next in line.

| Change | Such moves, of about 7,000 | Node time used by short workflows |
| --- | --- | --- |
| none | 209 | 96.8% |
| a hold always keeps its claim | 20 | 89.4% |
| a rest ends at a run's end, with the two extras below | 97 | 97.0% |
| **and whenever a hold gives up room** | 27 | 97.1% |
| and holds that await their partners claim again too | 28 | 95.7% |

Keeping the claim strands over twice the brief's 5%. The extras were a retry after a quote beside undecided room, and a round at one cluster's nudge. Over 300 sites they left 89 such moves, against 96 without, so they went.
They are in the commit "Try three ways to give a higher hold the first move". [The costs](../costs-of-keeping-the-order.md) are measured apart.

**Still open.** A hold claims nothing while its own move is being agreed, or if its gain is under a tenth of its wait. A lower one that moves then keeps what it has got.

**Test:** `TestFewMovesTakeRoomThatAHigherHoldCouldMoveTo`. `TestKnownAPromisedWorkflowMovesAheadOfItsOwnersShorterOne` is expected to fail.
