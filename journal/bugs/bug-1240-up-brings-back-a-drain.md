# `up` brought back the drain of a finished move

**Found by** a tester, which is a model, on real processes, in reading [the fix](bug-1081-restart-drops-a-drain.md) that caused it.

**Cause.** `up` carried the drain whenever it started a replica of either cluster, however long ago the move had been finished by hand.

**Fix.** It first asks the new cluster, and carries the drain only if that does not list the node yet.

**Test.** `TestUpCarriesNoDrainOfAMoveThatIsOver`.
