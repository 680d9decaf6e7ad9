# A start over a week away was promised inside an admin's repeating reservation

**Found by** a tester, which is a model, on real Slurm. The last release has it too.

**Cause.** Repeats were listed for a week, as far as Slurm looks. Beyond that only a piece's length was checked against the pauses, and not its hour.

**Fix.** A quote or a hold works out the 32 repeats from the start that is in question, which is as many as a quote has steps for, and takes those nodes for never free after that.
A hold is also checked against later repeats, so one that an admin adds moves it at once. Guesses at Slurm's own plan keep the week.

**Turned down.** Listing a year of repeats multiplies every board by 50. Promising nothing beyond a week could starve a workflow whose partner is busy for longer.

**Tests.** `TestNoStartIsOfferedInsideARepeatThatIsNotYetListed`, `TestAHoldKeepsClearOfARepeatThatIsNotYetListed`, `TestReservationsAreForeseenAsSlurmMovesThem`.

**Cost.** On the nodes of a daily reservation, a start that is over about a month off is promised only once it is nearer. A day is taken for 24 hours, as before, so a hold across a change of the clocks may still have to move.
