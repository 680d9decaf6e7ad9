# E26: a dead leader's last minute of a stage-in was not charged

**Found by** the developers, who are models.

**How it showed.** In the simulator, a change of leader took up to a minute off the charge.

**Cause.** Nothing saved said until when it had been charged.

**Fix.** That time is saved as the stage-in begins, and with each charge. A new leader that finds it still running charges the gap, up to a minute.

**What stays.** If it ends before a new leader hears of it, nobody knows how long it ran, and the gap is not charged.

**Test.** `TestANewLeaderChargesWhatTheLastHadNotOfAStageIn`.
