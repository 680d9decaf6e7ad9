# T26-7: a hung try of `ready` hides the script's exit (open)

**Found by** a model tester.

**How it showed.** The script exited at 25 s. The workflow kept its nodes until `ready_limit`, and failed with "not ready within 1m".

**Cause.** Since 2c09d699, which mended T22-2, `passes` reports no failure while any try runs.

**Fix.** The reason now says that the script had exited, and that the command was still running.

**What stays.** The nodes are still kept until `ready_limit`. A hung try looks like a slow one whose lock fails the others. To give up at the script's exit would fail that sound workflow, and so would killing the try, which leaves its lock. Neither was built.

**Test.** `TestKnownAHungTryOfReadyKeepsItsNodesAfterItsScriptsExit` checks the reason, and is expected to fail for the wait.

**A fix that was undone.** In 07bbb080 [the last try decided](../six-wrong-answers.md#narrowed). A second reader, a model, saw that this brings T22-2 back: a slow check under a lock makes that try fail, and sound work then fails for good.
A bounded wait is the lesser harm. Two readers disagree on whether that wait is a bug at all, so its row stays.
