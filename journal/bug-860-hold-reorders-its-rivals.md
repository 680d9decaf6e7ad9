# A workflow was promised and displaced without end

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-700-holds-not-counted.md). No release has it.

**How it showed.** Two jobs of priority 5 waited, and the first one's owner submitted a workflow of priority 0. It lost its promise three times a second.

**Cause.** Its hold now counted against that job, which changed the order of the two. In the new order they needed its nodes. With the hold gone the old order was back, and so was the start.

**Fix.** A hold counts against no higher priority. Only those can displace it, so nothing that it changes can undo it.

**Test.** `TestAHoldDoesNotReorderTheJobsThatCouldDisplaceIt`.

**Cost.** 701 is open again. Quoting as if the hold were there would settle one workflow, but the holds of two owners could still turn the order back and forth between them.
