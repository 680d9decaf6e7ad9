# A fixed start was put behind a hold on other nodes

**Found by** the outside check, once, on a starved machine (`--plan any --seed 921`). Its record is lost.

**How it showed.** A workflow with a fixed start needed two of b's nodes with GPUs, and was submitted while b was cut off. Long after all other work had ended it was still promised,
with the reason "workflows that were booked just before it set T".

**Cause.** When a cut heals, many workflows are asked about together. The parent takes from each quote the holds that it has sent since, by count alone. A hold on one plain node so
took the room of a part that needed both nodes with GPUs, for that hold's whole limit. Other workflows then move earlier, but a fixed start may not.
The simulator gives that very reason in this way, a day late. The check has one workflow whose limit is the whole run, and a fault requeues it. That it was the hold in that run is inferred.

**Fix.** If only such holds keep a fixed start from being sooner, the parent asks again. The new quotes know which nodes they took.

**Test.** `TestAFixedStartIsNotPutBehindAHoldOnOtherNodes`.

**Cost.** Fixed starts that do compete for nodes take up to three rounds in place of one. The third is taken as it is, or a stream of holds could keep a workflow from ever being promised.
So a start can still be set too late, but only if each of three rounds in a row meets such a hold.

**What was dropped.** Leaving out holds on other kinds of node would not do: the long hold could have used any kind. Asking for the quoted start regardless, as a booking does, could take a higher job's reserved nodes.
