# F40: A prolog that failed across its agent's restart drained nothing

**Found by** a model that tested the real programs.

**How it showed.** The node stayed in service.

**Cause.** The new agent waited for the prolog, and dropped its result.

**Fix.** It takes the prolog up as its own. A failure stays on the disk until a scheduler has saved it.

**What failed.** Format 6 left a prolog's record after telling of it, so the upgrade drained a mended node again. A prolog that is awaited now has a mark. A model found that, and `TestThePrologOfAnAgentOfFormat6IsNotToldOfAgain` shows it.

**Test.** `TestAPrologThatFailsAcrossARestartDrainsItsNode`.
