# 5016: runs that a restored cluster had lost counted against no cap

**Found by.** The explorer, in 2,000 seeds with caps.

**How it showed.** Seed 4643492690795701215: a user had 7 nodes, of which 4 ran jobs that were submitted after the backup. It repeated on real processes, with a script of two machines.

**Cause.** Such a run keeps its nodes, but has no job, and so had no account.

**Fix.** An agent's inventory names the owner of each ordinary job's share, for which a share that stands by is now told its account. One that the ledger lacks counts against that owner's caps until it ends or is adopted.
Nothing is saved, since each new leader gets the inventories again. A workflow's pieces need no count, as a restored cluster kills them on sight.

Two cases would have kept a cap for days. A share on a silent machine counts only for the node timeout, after which any run is given up. And a stray of a job that is queued does not count, since it is that job's next start which kills it.

**Left as it is.** A share that began under an earlier version, and only stands by for its script, counts for its user and for no account. A new leader does not count those on machines that it has not heard.

**Tests.** `TestARunThatARestoreHasLostCountsAgainstItsCap` and that seed fail without the fix. `TestARunThatIsFoundAfterARestoreCountsOnce` and `TestALostRunOnADeadMachineCountsUntilTheNodeTimeout` show that the count ends.
