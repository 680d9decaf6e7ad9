# F34: A requeued job ran beside its last epilog

**Found by** a model that tested the real programs.

**How it showed.** The old epilog deleted the new attempt's files.

**Cause.** Only the node waited for an epilog.

**Fix.** Agents say whose epilog a node has yet to end. That job lingers, as in F9: it keeps its place, and starts on no cluster.

**What failed.** At first nothing looked again when a machine fell silent. A job with a stage-in that lost a node then waited for its epilog without end.

**What stays.** A new leader does not know of an epilog on a silent machine, and the parent waits only 85 s for a cluster that is out of reach. A lost machine's epilog must still run when the machine returns, which may be at any time. To wait for that would keep every job that loses a node from running again.

**Test.** `TestTheNextAttemptWaitsForTheLastOnesEpilog`, `TestADependentWaitsForAnEpilogOnAMachineThatStaysSilent`. `TestTheEpilogOfALostMachineDoesNotRunBesideTheNextAttempt` is expected to fail.
