# 5203: one hung try of `ready` failed a workflow

**Found by** a model tester, as a lead.

**How it showed.** The service was up, and `ready_limit` ran out.

**Cause.** No try began until the last had ended.

**Fix.** After a third of the limit another begins beside it. To kill the first would fail a command that rightly waits. At first a second try that failed did kill it, as a model tester showed with a lock (T22-2).

**Test.** `TestATryOfReadyThatHangsDoesNotUseUpItsLimit`.
