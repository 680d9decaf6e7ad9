# A false start was charged for the nodes that stood by

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** The agent of a script's node was paused for 20 s as a job of four nodes was sent out. The script then ran once, for 0.1 s, and the job was charged 60 node-seconds.

**Cause.** A node that stands by is charged for no longer than its script ran, but that bound was applied only once the script had ended. One that never starts never ends.

**Fix.** A run with a script costs nothing until the script is known to have begun. If word of that comes after it was given up, the charge is corrected upwards, as any other is.

A second tester, also a model, showed that this missed a hetjob's other pieces (851). If their script is known never to have started, the parent now drops their charge, and has their clusters [give it back](bug-018-charges.md).
If that is learnt only after the requeue, they pay for at most their first lease and a grace. So does their owner's fair-share, if that order is lost with its link.

**Tests.** `TestNodesThatStoodByForAScriptThatNeverStartedAreFree` and `TestAHetjobsFalseStartIsFree`.

**Cost.** If the script's machine dies for good before it has confirmed the start, the other nodes are free too.

**Later.** What was left is settled by [the two contracts](../two-contracts.md).
