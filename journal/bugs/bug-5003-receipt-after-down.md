# 5003: a receipt was written after `tutti down` had returned

**Found by.** A full run of the checks.

**How it showed.** A test of the manual could not remove its folder, since a file had just appeared in it.

**Cause.** A watchdog waits 1.5 s for its script's end to be saved, and then leaves E1's receipt. `down` waited only for the script.

**Fix.** `down` tells such a watchdog to leave none, and waits for a clerk that has begun.

**Test.** `TestNothingIsWrittenInAJobsFolderOnceItsSiteIsDown`.
