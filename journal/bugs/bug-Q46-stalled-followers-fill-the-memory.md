# Q46: followers that stopped reading filled the leader's memory

**Found** by a model tester. With 1,200 such clients the leader grew from 253 to 2,556 MB, and all were still connected 80 s later.

**Cause.** The budget for answers was claimed in a helper that `Follow` left before it sent, and that changes skipped. The deadline was given only to large writes of plain calls.

**Fix.** Both now sit where no method can pass them by: [an interceptor counts each message, and every response has the deadline](../bounding-callers-work.md).

**Result.** The same script took the leader from 265 to 887 MB, and none was connected after 80 s.

**Tests:** `TestUnreadPagesOfAStreamCountAgainstTheirUser`, `TestAUserWhoLeavesAnswersUnreadCanChangeNoMore` and `TestAStreamOfSmallPagesIsCutOffToo`.

**Cost.** A user who has more than their share unread can change nothing until it is read or cut off. A stream whose page finds no room ends, and both clients go on from their cursors.
