# T12-6: a new leader waited for an epilog that had ended

**Found by** a model tester.

**How it showed.** A dependent waited out `epilog_limit` for a machine that had since died.

**Cause.** The fix of T9-3 never took a node out of its row, to save writes.

**Fix.** The row follows every change.

**Test.** `TestANewLeaderDoesNotWaitForAnEpilogThatHasEnded`.
