# Bug F62: `release --restored` undid a `requeue --hold`

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** The backup was taken in the grace of the requeue, and the job was released with the rest.

**Cause.** `holdOn` put the restore's hold before the recall's.

**Fix.** A person's hold comes first, and listings show the same hold.

**Test.** `TestARestoreKeepsTheHoldOfARequeueThatWasInItsGrace`.
