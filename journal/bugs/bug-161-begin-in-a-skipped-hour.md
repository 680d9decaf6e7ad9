# A begin time in the hour that the clocks skip moved earlier

**Found by** a tester, which is a model, as a lead. A test then showed it.

**How it showed.** In New York, `--begin 02:30` on the night of the change meant 01:30. Slurm takes 03:30.

**Cause.** Go leaves open which side of the gap it picks.

**Fix.** A time that comes out earlier than was written is moved on by the difference.

**Test.** `TestATimeThatTheClocksSkipIsNotEarlier`.
