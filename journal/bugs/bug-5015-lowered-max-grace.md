# 5015: a lowered `max_grace` made an urgent job late

**Found by.** A model tester saw it at 1eb30806, and left it as a lead.

**How it showed.** It missed T by 23 s.

**Cause.** The first look for victims came `max_grace` before T, and a running victim keeps its longer grace.

**Fix.** It goes by the longest grace of any run too.

**Test.** `TestAVictimIsToldInTimeThoughMaxGraceHasBeenLowered`.
