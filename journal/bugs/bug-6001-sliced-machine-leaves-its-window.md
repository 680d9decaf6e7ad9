# 6001: a sliced machine moved out of a window that named the machine

**Found by.** A model, which looked for the mistake of [T30-2](bug-T30-2-moved-and-resliced-machine-loses-its-drain.md) elsewhere. It was shown on real processes.

**How it showed.** A window named `ash2`, which had two slices. The machine was moved to another cluster with no refusal, and the window stayed behind.

**Cause.** A window keeps its names as they were typed, and the check compared those with the slices' names.

**Fix.** `closedBy` reads a machine's name as all its nodes, for the refusal and for the drain that a stopped site's move leaves instead.

**Test.** `TestAWindowKeepsAMachineFromMovingHoweverItIsSliced`, in its case `sliced`.
