# A node that cannot launch, and a job that never gets going

## The problem

A node whose temporary folder was gone failed 40 of 40 queued jobs in 2 s, each as its owner's fault. And a job could be requeued
for ever: one killed the process that stood by on its second node, and a workflow whose output file hung started its healthy
piece again every 20 s, while the queue refused to answer.

## Whose fault is it?

| option | against it |
| --- | --- |
| by the step that failed, and its error number | the job chooses its umask, limits, folder and size, so it can cause most errors |
| drain after several failures in a row | one array with a mistyped folder drains the cluster |
| drain if the job then starts elsewhere | a folder on one node's own disk does that too |
| after any failure, test the machine with nothing of the job's (chosen) | misses a fault that only some jobs meet, such as one lost mount |

A job can still really break nodes, by filling `/tmp` on each. A cap on drains would leave those nodes taking jobs that they cannot
start. So the drain lasts only while the test fails. The scheduler asks for the test, since its drains are saved and an agent's memory is not.
The agent is not believed without a failed launch, or a site that runs only simulated jobs could lose nodes that it never needed to be sound.

## A launch that hangs

The launcher checked its window only after opening the files, so a hung one lasted until the lease or the limit. The watchdog could stop it
at the window's close, but would not know where it was stuck, and could race with a start in the last moment. The launcher ends itself
instead, under the lock that its start takes, and names its step. Listings refused while the hung workflow ran: none of 87, in 90 s.

## What counts as a try

Counting attempts would let an outage hold every workflow, since a hold that lapses is an attempt too. Counting only restarts would
miss the job that never starts. So the cluster marks a run that lost a node, or whose launch broke down or was stuck in one step for 1 s,
and the lobby counts the marks, for the parent and the children alike.

The first version also counted `tutti down`, which stops scripts as a node failure, and five restarts of a site held every long job.
A stop that is made on purpose now leaves a mark beside the script.

A real node failure counts, because nobody can tell it from a job that crashes its nodes. A job that loses a node one time in three meets five in a
row once in 243, and is then only held. We did not reset the count after a long run: a job that fills its memory after an hour would loop for ever.
