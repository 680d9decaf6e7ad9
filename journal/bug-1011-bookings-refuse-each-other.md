# A booking is refused for the sake of another that is refused too

**Found by** a tester, which is a model, on real processes.

**How it showed.** One batch had a booking that a full cluster refused, and one that needed only their empty cluster. Both were refused. The last release does the same.

**Cause.** A booking that is still applying is reserved like an accepted one, and the other is refused at its first quote.

**Open.** One fix was tried, in the parent. Each round of an applying booking marks it, and the others that apply for the same cluster and time, as contested. A contested one that finds no room withdraws its parts, and asks again once the others are decided, in the order of ids. After its 5 s it is refused with its first answer, so one behind a booking with a silent cluster would still be refused. With both this and the attempt at bug 1012, the tester's script and this bug's scenario passed, as did the tests of planner, parent, child and the lab, and 200 explorer seeds each with and without `--slurm`. The whole of `scenarios` was cut off at 170 s on a crowded machine, and there was no time for another run, so the change was left out. See there for an earlier timeout.

**Test.** `TestKnownABookingIsRefusedForAnotherThatIsRefusedToo` is expected to fail.
