# A promised start moved because its nodes were not free

**Found by** the check from outside, once, on a mixed site of 126 machines under faults. Models wrote and ran it.

**Cause.** Not known. We did not see it again: not in 4,100 explorer seeds, nor in a run of `check run --plan any` on one machine. We did not repeat the run on 126 machines.

The same message is given when [a silent agent's script keeps the nodes](bug-038-starts-lost-or-made-later.md), which the manual allows. Nothing shows that this was that.

**Fix and test.** None. There is no test, since nothing makes it happen.

**Run again,** still with no cause. `check run --plan mixed --seed 29` on one crowded machine made 73 faults and judged 1,547 promised starts, and none was given up with this message.
Nor did 3,500 explorer seeds lose a start, under an audit that [no longer takes any failed node as an excuse](../specifying-the-plan.md#the-audit). The run on 126 machines was not repeated.

**Later.** The same message came back on a site of the same kind, with its record kept. [That had a cause](bug-2401-three-alarms-on-silent-machines.md#a-start-is-lost-for-busy-nodes), which is fixed and tested.
