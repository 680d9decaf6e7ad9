# E26: a dead leader's last minute of a stage-in was not charged

**Found by** the developers, who are models.

**How it showed.** In the simulator, a change of leader took up to a minute off the charge.

**Cause.** Nothing saved said until when it had been charged.

**Fix.** That time is saved as the stage-in begins, and with each charge. A new leader that finds it still running charges the gap, up to a minute.

That missed one which ended before the new leader had heard of it. Agents now say when it ended, and the gap is charged up to then.

**What stays.** An agent that restarts in the same outage forgets its stage-in. That is then run and charged again.

**Test.** `TestANewLeaderChargesWhatTheLastHadNotOfAStageIn`, `TestAStageInThatEndsWithNoLeaderIsChargedInFull`.
