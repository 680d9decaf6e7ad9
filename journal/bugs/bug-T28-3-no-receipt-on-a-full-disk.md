# T28-3: a machine with a full disk left no receipt

**Found by** a model tester.

**How it showed.** The machine was cut off, and its completed job ran again, though the working folder had room.

**Cause.** The receipt waited for the watchdog's record of the end, and then for its own copy. Both are on the agent's disk.

**Fix.** It waits for neither. With no copy, the watchdog removes the receipt itself once the end is saved.

**Test.** `TestAFullDiskHoldsUpNoReceipt`.
