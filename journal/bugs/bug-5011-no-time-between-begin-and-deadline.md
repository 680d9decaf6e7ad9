# 5011: a job whose begin time was its last start failed on an idle cluster

**Found by.** A model tester saw it at 1eb30806, and left it as a lead. It repeated on the real programs.

**How it showed.** It was accepted, and failed when its time came.

**Cause.** An ordinary job starts a moment after its begin time, and never at it.

**Fix.** It is refused at submission. To start it anyway would break the promise that its limit ends by the deadline.

**Test.** `TestSlurmsCommandsOnJobsThatWait`.
