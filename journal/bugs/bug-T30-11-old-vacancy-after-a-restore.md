# T30-11: a restore from an old backup requeued a whole `replace` job

**Found by.** A model tester, once, on a badly overloaded host.

**How it showed.** The job lost a node just before a backup, and others came free just after. A restore 23 minutes later requeued it, for having waited in vain. With a backup of one minute it completed, twice.

**Cause.** The restored vacancy keeps its date, and runs out before the replacement's agent is heard.

**Fix.** A restore begins each vacancy's wait again. We had first blamed the overload, but the simulator repeated it at once.

**Test.** `TestAnOldBackupsVacancyEndsNoJobThatIsWholeAgain`.
