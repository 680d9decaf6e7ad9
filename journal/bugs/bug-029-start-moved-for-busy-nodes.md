# A promised start moved because its nodes were not free

**Found by** the check from outside, once, on a mixed site of 126 machines under faults. Models wrote and ran it.

**Cause.** Not known. We did not see it again: not in 4,100 explorer seeds, nor in a run of `check run --plan any` on one machine. We did not repeat the run on 126 machines.

The same message is given when [a silent agent's script keeps the nodes](bug-038-starts-lost-or-made-later.md), which the manual allows. Nothing shows that this was that.

**Fix and test.** None. There is no test, since nothing makes it happen.
