# A job that never ran counted as having run

**Found by** the developers, who are models, and had written it into the manual as a limit. A `no_requeue` job that was sent to a machine that had just frozen failed for good, and any other was told of a restart.

**Cause.** A machine is missed only after 2 s. An order that was sent in that time may have been obeyed.

**Fix.** A `no_requeue` job is armed first, as a workflow is, and is started only once every agent has answered. For any job, an agent that returns and never had the order takes the restart back, if the next attempt has not begun.

**Tests.** `TestAJobThatMayNotRunTwiceIsNotSentToAMachineThatHasJustFrozen` and `TestAnAttemptThatTurnsOutNeverToHaveRunIsNoRestart`, in child and parent.

**Cost.** One more round trip and write before such a job starts.

**What is left** is a machine that dies between its answer and the order, a few milliseconds for an ordinary job. It cannot be closed: whichever message is the last, a machine that dies just before it
and one that dies just after starting the script look the same. Nor does it help if the machine returns with no record of the script, since it may have come back on an old or empty disk.
`TestAJobIsKnownNotToHaveRunIfItsMachineDiesJustBeforeItsOrderArrives` is expected to fail.

**Later.** Such a job is now held until it is heard of or settled: see [the two contracts](../two-contracts.md).
