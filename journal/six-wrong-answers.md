# Six losses and wrong answers

This fixes T52-2, D58-1, T29-10, E34 and G23, and narrows T53-8 and E36. The change for T26-7 [was undone](bugs/bug-T26-7-hung-try-hides-an-exit.md). A model wrote it. Only the chosen designs were built, and the others are argument.

## T52-2: a whole restore killed a frozen script

`tutti restore` gave the folder's agents new folders, so it had to stop their scripts itself. It could not thaw a frozen one, since a later attempt might have followed that.

| Option | Verdict |
| --- | --- |
| The command reads each agent's time of last order, and thaws the script | A second copy of [the epoch's rule](epochs.md#the-rule), and blind to agents on other machines |
| Leave only the frozen scripts | One that reaches its fence in the grace is still cut short |
| **Leave all scripts, and let the agents keep their folders** | Chosen. It is what happens on separate machines |

All agents keep theirs, and not only those with scripts, since each has a time of last order that the rule needs. With no script left they get new folders as before, which the way back to an older format needs.
With `--machines-are-off` nothing waits for old scripts, so the command still stops them itself.

The test is `TestAWholeRestoreGivesItsGraceToAFrozenScript`. The one for a script that is not frozen now looks for the save after `tutti up`.

## T53-8: a paused copier wrote over later changes

All tries shared one partial file. A paused receiver still had that open after another had named it, and a look at its own clock cannot guard the system call that follows. So the file system must refuse the late act.

- **Writes.** Each try has partial files of its own. A try that ends closes them and renames them for the next. Any other is copied and removed, so a late write goes to a file that has no name.
- **Renames.** A receiver names files only after it has asked the sender whether it is still at this try. The partial files were made before that answer, so any later try finds and removes them, and the late rename fails.

A folder for each try would have needed no such question for most files, but an empty file or a link needs no word from the sender. To ask for each file would allow 64 files in a round trip, so one question serves all that are ready.
The costs are one more round trip at the end, and a local copy of unfinished files after a crash or a change of leader. I did not measure them.

The argument takes a sender's answer to mean that no later try has begun. That fails only if both ends were paused with their clocks stopped, and their connections outlived a whole other copy. A file whose bytes were already right can still have its time and mode set late.

The tests are `TestAReceiverThatWasPausedTouchesNoFileThatAnotherHasFinished`, which no longer moves the receiver's clock, and `TestAReceiverNamesNothingOnceItsSenderHasLeftTheTry`.

## D58-1: `history` listed a job as `running`

A workflow is archived at the end of its run, and was posted to the ledger then. To hide it from searches would have lost it for anyone who reads period after period, and to move its posting later would change a past bill.
So it has no posting until its verdict is told, and is recorded at that time. It cannot expire before, or its bill would be lost.
My first version went by the state alone, and billed twice a job that the stored site of format 8 had already posted. It now goes by whether the row was recorded. The test is `TestAJobEntersTheHistoryOnceItsResultsAreHome`.

## E34: a local file of the same name

The launcher now tells the inode and the time of birth of each file that it opens, and a local file is read only if it has those. Any other is read on the node. A bridge that stands in for a node does the same.
That replaces a guess by date, a comparison of contents, and a count of silent nodes. A shared log can still be read when its node has died.

The inode alone would not do, since every fresh `tmpfs` numbers its files from the same start. The birth is compared only if both machines know it. An extended attribute would need no field in any message, but many NFS mounts have none.
A job from before the upgrade has no identities, so its node is always asked. The test is `TestOutputOfASilentNodeIsPrintedOnlyFromTheVeryFileThatItWrote`.

## T29-10: the last run of a requeued job

A scheduler keeps, for each piece, the last run that opened files, with its cluster. A visit for files goes there if the present attempt has opened none.
If no run ever told of its files, the command still works out their names. It prints such a file only if the name has the job's id.

The tests are `TestOutputReadsTheLastRunOfAHeldWorkflowAtAPartner` and `TestOutputReadsTheLastRunOfAHeldJobOnItsNode`.

## G23: a visitor delayed the demo's workflow

The story failed after 65 s. To give its workflow the highest priority would hide the wait that the demo is there to show. On an open site the story now ends early if the workflow is late or cancelled, and the audit follows as usual.
The test is `TestOnlyAnOpenSitesVisitorsMayDelayOrCancelTheDemosWorkflow`.

## Narrowed

| Row | What changed | What stays |
| --- | --- | --- |
| T26-7 | The first try of `ready` that begins after the script's exit is the last, and its failure counts. It begins once earlier tries have had a third of the limit. A command that holds a lock for longer than that now fails its workflow, as the manual's rule allows | If the last try hangs too, the wait is still until `ready_limit` |
| E36 | The parent keeps the exit code of a hetjob's last attempt for its epilogs | A prolog is told of spares, since nobody knows yet which nodes the job will have |

T28-4 was read again and left. A partner's machine that answered after its piece had ended may still have held bytes that the script had not read, so to date the cut would turn some holds into failures for good.
