# A replacement took a node that a higher job was waiting for

**Found by** `tutti explore --seed 45047197549846455`. Three nodes failed within 0.3 s, and a job of higher priority needed those and the one idle node.

**Cause.** The replacement was chosen before the plan had noted the last failure as an absence.

**Fix.** It is noted first.

**Test:** `TestAReplacementLeavesAHigherJobTheNodeThatItNeedsBesideAbsentOnes`.
