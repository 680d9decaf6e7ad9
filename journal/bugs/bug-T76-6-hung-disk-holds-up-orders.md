# T76-6: a hung disk held up a job's signals, limits and cues

**Found by** a tester, which is a model.

**How it showed.** While the disk under an agent hung, its jobs got no signal, longer limit or word to begin. Its node took new jobs, which stayed `unknown`.

**Cause.** The agent left each such order in a file, and used the watchdog's memory only once the write had failed. A write that hangs never fails. Making a new job's record had no limit.

**Fix.** Orders always go through memory, and four of the files are gone. Rosters are still written too, for the processes that have no such memory, and later orders wait 250 ms at most for that.
An agent gives up on a record 1.5 s after the window has closed, and checks its machine, which is then drained. Only the part before the watchdog's start has that limit, so a script that has begun is never said not to have.

**Tests.** `TestAHungDiskHoldsUpNoCueLimitOrSignal` and `TestAShareWhoseRecordCannotBeMadeEndsAndBlamesItsMachine`.

**What stays.** A tunnel marks on the disk that it owes bytes, so it still stalls. In memory that mark would be lost with the agent, and the loss would go unseen.
