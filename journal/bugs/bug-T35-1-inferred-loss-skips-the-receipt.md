# T35-1: a completed job ran again when its machine returned with a record that lacked the end

**Found by** a tester, which is a model.

**How it showed.** A script completed while its machine was cut off, and left a receipt. The machine returned with an old disk, or rebooted with a full one. The job was requeued at once.

**Cause.** After [T28-1](bug-T28-1-empty-folder-skips-the-receipt.md), the fleet looked for a receipt only if the inventory lacked the share. Here it had the share, with a loss that the agent had inferred from a missing watchdog.

**Fix.** Such a loss in an inventory waits for the same looks, for at most 3 s, and is then heard. If a receipt has come first, it only frees the node, as from any agent that goes back on an outcome.

**Not chosen.** The agent could look before it infers. But just after a boot, it is the machine most likely to lack the folder.

**What went wrong on the way.** Our first form would never have heard a loss whose record is from before the script's start, or whose share is given up during the looks. We found both by reading, and they have no test.
The fleet tests' stand-in for watchdogs never answered a look, so two cases of `TestALossThatACopyOfAnAgentInfersKeepsItsFence` waited the 3 s and failed. It now answers that there is no receipt, as a real agent does.

**What stays.** Nobody removes such a receipt. A loss that an agent infers while it is in touch is believed at once.

**Test.** `TestAReceiptIsFoundThoughItsAgentReturnsWithARecordThatLacksTheEnd`.
