# T41-3: a job was charged for the time that its machine was dead

**Found by** a tester, which is a model. It came with the fix of [T35-1](bug-T35-1-inferred-loss-skips-the-receipt.md). Our test showed that an agent's return with an empty folder had it too.

**How it showed.** A machine died 2 s into a job, and booted 14 s later. While the loss waited for the looks for a receipt, the leader changed or the agent restarted. The job was charged 16 node-seconds.

**Cause.** Such a share is charged until its agent was last lost. The agent was now present with the share still open, so the next loss moved that time past the outage.

**Fix.** When the looks begin, the share's row notes how long it had run in touch, and that is its charge. An agent that turns out to be running the share clears the note. It is a length and not a date, so a clock that is put right leaves it true.

**Costs.** One more write, and a new field in the row. The format stays 7.

**Test.** `TestADeadMachineIsFreeThoughTheWaitForTheLooksIsBroken`. Its four cases fail without the fix.
