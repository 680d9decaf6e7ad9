# F34: A requeued job ran beside its last epilog

**Found by** a model that tested the real programs.

**How it showed.** The old epilog deleted the new attempt's files.

**Cause.** Only the node waited for an epilog.

**Fix.** Agents say whose epilog a node has yet to end. That job lingers, as in F9: it keeps its place, and starts on no cluster.

**What failed.** At first nothing looked again when a machine fell silent. A job with a stage-in that lost a node then waited for its epilog without end.

**What stays.** The parent waits only 85 s for a cluster that is out of reach.

**A machine that returns.** To wait for a lost machine's epilog would keep every job that loses a node from running again. So the epilog waits instead. An agent runs none by itself after a share that was lost or is long over,
and the fleet does not dismiss the node while a later attempt runs or stages in. The plan does without the node meanwhile, which may be for the job's whole limit.
It can [rejoin that attempt](bug-T12-3-job-and-node-wait-for-each-other.md).
An agent that restarts, and owes an epilog for a script that never began, now waits for word too. It then waits for any attempt, since an ordinary job's next try has the same number (`TestTheEpilogOfAMachineThatWasLostInItsPrologWaitsForTheJob`).
An ordinary job's [prologs count too](bug-T26-2-restart-in-a-prolog.md).
A cluster knows only its own runs, so the epilog still runs beside an attempt on another cluster. A machine that was only cut off before the start tidies on its return, as a spare does.

**Test.** `TestTheNextAttemptWaitsForTheLastOnesEpilog`, `TestADependentWaitsForAnEpilogOnAMachineThatStaysSilent` and `TestTheEpilogOfALostMachineDoesNotRunBesideTheNextAttempt`.
