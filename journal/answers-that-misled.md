# Answers of the commands and the page that misled

Model testers found all of these.

## Fixed

| Id | Cause | Fix | Test |
| --- | --- | --- | --- |
| G21 | The fix for bug 232 read `ID+1` as `ID` for every command | Tutti's verbs refuse it again. Slurm's warn, since a hetjob's script is given such ids. Waiting for one piece was not built: a requeue runs it again, so it has no outcome before its workflow has | `TestADependencyOnAPieceIsNeverWidenedInSilence` |
| G21 | Finished jobs were dropped from a selection, and only plain ids were then sent on | One that is named by an index or a piece is sent too, and its scheduler answers | `TestScontrolSaysThatAFinishedTaskOrPieceHasFinished` |
| G22 | The search of the history got only a name and a user | It gets every field and switch. With a state it opens the task, since the array may have another | `TestPageAppliesTheWholeSearchToFinishedJobs` |
| G22 | Any failure counted as "no such job", and was shown only in an empty queue | It has a line of its own, and opens nothing | `TestPageOpensNoOtherJobWhenItsSearchFails` |
| G22 | The panel had no alternatives | It takes them from where `tutti show` does | `TestPageShowsWhatAnAlternativeNeeds` |
| G22 | A cancelled job is finished at once | The page also lists finished jobs that still have nodes | `TestPageShowsAJobInItsGraceAsStopping` |
| G23 | The audit takes a job that its clients did not submit for a duplicate | The record of `demo --web` is marked as open, and such jobs are named as unchecked. Closing the record before the stay would have missed a visitor during the story | `TestAVisitorsJobBreaksNoPromiseOfAnOpenSite` |
| T29-6 | Nothing showed a cancel that had had only its first round | The job's reason says so. The wait stays, since the silent scheduler may have made the cancel. Cancelling the job alone ends it | `TestAJobThatAHalfMadeCancelKeepsSaysSo` |
| T29-8 | A quote has no scripts | A cluster remembers for a minute that it has refused a hold for its weight, and gives that as the reason. Sending the weight with each quote would change the link between sites | `TestAWorkflowIsToldThatItWaitsForMemory` |

We expected a cluster to know that a job was past its limit, and the first test of the page showed that it does not: agents report only the end. So the page goes by the clock there. A job that is making up time for which it was frozen reads `stopping` that much too soon.

A visitor who cancels or holds the demo's own jobs, or drains its nodes, may still make its audit complain. One who gives a wide job an admin priority can push the demo's workflow past the story's 65 s, and the demo then fails with no audit, as one of our tries did.

## Narrowed

| Id | Now | Left to try |
| --- | --- | --- |
| E34 | If the node cannot be asked, `tutti output` prints the local file, and says that it is the job's only if the folder is shared | Saving the file's inode at the start. Refusing the file would deny a shared log just when its node has died |
| T29-10 | It names a file of the last run that this machine lacks, and fails | Keeping the last run's files at the parent, so that nodes and partners can be asked |

## Argued, for a second reader

| Id | Claim | Argument |
| --- | --- | --- |
| E43 | No bug | The command fails, changes nothing, and says to name the other jobs alone. Promise 5 allows a refusal. Ending the others would let the silent scheduler start named jobs that depend on them, which it has never heard were cancelled |
| T44-1 | No bug | The answer is a refusal that names the first job, so the caller has its id, and no second is made. It takes a repeat across one upgrade, and the changelog says to expect it. Its words "a different job" are true of what is sent, which has another limit |
| E33 | No bug, and no fix | `sacct -D` warns of the runs that it lacks, and the bill is whole. No program can show an end that an earlier version never saved |
| F129 | No fix | The program that fails is an old release. The new one could only delete or hide the records when it stops, and they may hold a job's only verdict. `down` cannot know that a way back will follow |
| E56, for `curl` and a group of one | No fix | The client gets the same bytes from the thief as from that replica before it was revoked. Certificates that expire would shorten the time, and need the authority on a running process |

E56 for larger groups, its credentials that never expire, and E61 can be fixed at a cost, and were not tried. They stay open.
