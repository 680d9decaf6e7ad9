# T45-1: a writer with megabytes unread was never told that its far reader had closed (narrowed)

**Found by.** A model tester, in the fix for T39-5.

**How it showed.** A model left 4 MB of answers unread, and its reader closed. It then wrote 200 MB with no error, and completed. Before that fix it blocked, and at one site it is reset.

**Cause.** That fix drops what a script writes to a reader that has gone, until the script has read all that arrived. We had named this as a cost, but it hides a loss.

**Fix.** Only a service's writes are dropped, since only a service keeps its sender waiting. Any other script blocks, as it did.

**Still open.** A service that never reads those megabytes is not told. A reset would tell it, and would drop the bytes of a sender that has completed.

**Tests.** `TestAnOrdinaryScriptsWritesToAReaderThatHasGoneDoNotSucceed` fails without the fix. `TestAServiceWhoseAnswersNobodyTakesGetsAllOfASendersBytes` shows a service's writes being dropped, and requires it.
