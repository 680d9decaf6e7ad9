# E18: A node without a script's mount failed most of the queue

**Found by** a model that tested the real programs.

**How it showed.** One node of three failed 26 of 30 jobs, since each left it free at once.

**Cause.** Only launches were looked into, and these succeeded.

**Fix.** A machine is taken out once six scripts in a row have failed within 30 s, if they are of several users, one of whom has a script running or just completed elsewhere. It rests for 10 minutes, and only a few machines are out for this at once.

**What failed.** The first rule (e767f849) wanted two such users, and looked only at every third failure. The node failed 14 of the 30 jobs. The second let an array with a typo drain a sound node, as a model found. So a user who also fails elsewhere, and has completed nothing since, does not count (`TestScriptsThatFailEverywhereTakeNoNodeOut`).
The third (60879498) drained a node on which alone one user's script kept failing. A model tester's array with six bad inputs then drained a sound node, and another user's booking failed for good, so it was undone.

**A jury for one user.** If six of a user's jobs with one script fail at once in a row on a machine, and that script has run meanwhile or just completed on another, its ordinary jobs exclude the machine for 2 minutes.
A model tester stalled an array with the first form of that (2978038f), whose witness could be a node that did not suit the job, and which could shun every free node (T22-1). So the witness must be of the same kind, streaks on [more than a few machines](bug-T26-4-two-bad-nodes.md) end it, and wide jobs and those with a deadline are left out.
Nothing is drained, so no other job or booking loses a node. An array with six bad inputs in a row may have one node fewer for that time. Test: `TestAnArrayShunsTheOneNodeOnWhichItsTasksFail`.

**Eleven failures.** On crowded cores the first case twice failed 11 jobs, and not 6. We first suspected a slow witness. The count fits another cause, which was read and not traced: fair-share gave the bad node to the one user who had no other, and so no witness, for all ten of their jobs.
So anybody's run of the same script is now a witness.

**What stays.** A script with no witness, of several nodes or with a deadline shuns nothing. This narrows the bug. The jobs of the streak stay failed, since their scripts ran and exited by themselves. One user's failures drain nothing: the tasks of an array that fail for their own inputs also gather on the one free node, and look the same. The node fails six more jobs each time that it returns. A jury whose five machines all lack a mount still fails a sound job.

**Test.** `TestANodeThatFailsSeveralUsersScriptsInARowIsTakenOut`. `TestANodeThatFailsOneUsersScriptsInARowIsTakenOut` is expected to fail.
