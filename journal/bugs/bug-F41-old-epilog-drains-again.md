# F41: An agent's restart drained a resumed node

**Found by** a model that tested the real programs.

**How it showed.** The reason was an epilog's failure that an admin had dealt with.

**Cause.** A failure was kept for one more agent, whether or not it had been saved.

**Fix.** Its record goes when a scheduler says that it has saved it.

**Test.** `TestARestartDoesNotDrainAResumedNodeAgain`.
