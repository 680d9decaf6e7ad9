# T19-18: a cap kept room for only 64 tasks of a later array

**Found by.** A model tester, in the third pass. It came with our fixes of F178 and E46.

**How it showed.** A lower job started, and 16 tasks lost their starts.

**Cause.** Only 64 seats of a line made claims.

**Fix.** Neighbours that are alike make one claim.

**Test.** `TestACapKeepsRoomForEveryTaskOfALaterArray`.
