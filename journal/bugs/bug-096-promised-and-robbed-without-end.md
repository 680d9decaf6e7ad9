# A workflow was promised and robbed without end

**Found by** a tester (a model), on real processes.

**How it showed.** A plain workflow fitted a gap before an urgent one's begin time. It was promised that gap and lost it 60 times in 15 s, to a job whose start never changed.

**Cause.** The trial left waiting parts out. Without the urgent part, the higher job seemed to start in the gap, so the hold was displaced. The pass had the urgent part,
saw the gap free, and quoted it again.

**Fix.** The trial reserves every higher entry as the pass does: at joint starts, in the parent's order for circles, with what absent nodes and short bookings keep. It plans on
the line that has all holds, and displaces only where an entry starts sooner on a second line without the lower ones. A hold that a pass has quoted takes no room that a higher entry
had, so the next trial finds the same starts, and nothing to displace. [The same change](bug-095-displacing-at-the-wrong-start.md) has the rest, and the costs.

**Tests.** `TestAHoldStaysInAGapThatAHigherJobCannotUse`, and the last rule of `TestAtRestEveryStartIsThatOfAPlanByPriority`.
