# 5014: a range waited until its most nodes fitted a cap

**Found by.** A model tester saw it at 1eb30806, and left it as a lead.

**How it showed.** A job for 1 to 4 nodes waited an hour, with 3 free under its cap, and held up the jobs behind it.

**Cause.** Its seat counted its most, since the parent chooses the size.

**Fix.** Its seat counts its least, and its quote offers only what the cap has left at its turn.

**What failed.** Bounding what the planner wanted was not enough. With no steps of growth in a quote, the parent takes all the room, so it asked for too much and was refused without end.

**Test.** `TestARangeTakesWhatItsCapHasLeft`.
