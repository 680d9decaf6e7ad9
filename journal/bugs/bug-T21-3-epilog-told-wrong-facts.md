# T21-3: with no prolog, epilogs were told wrong facts

**Found by** a model tester.

**How it showed.** On all machines but the script's, the name and account were empty, and the job had one node.

**Cause.** The debt was made from the order to stand by, which says little.

**Fix.** That order also describes the job, if the node has an epilog.

**Test.** `TestAnEpilogWithNoPrologIsToldTheSameOnEveryMachine`.
