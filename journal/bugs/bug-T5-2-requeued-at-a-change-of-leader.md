# T5-2: a change of leader was taken for a stop of the site

**Found by** a model tester, in the fix of F21.

**How it showed.** A `replace` job was requeued, with a node idle, when its script's machine was shut down during an election.

**Cause.** Any stop on purpose from before the present leader counted.

**Fix.** It counts only if `tutti down` made it, or the leader began more than 15 s later.

**Test.** `TestAScriptsNodeIsReplacedThoughItIsShutDownAtAChangeOfLeader`.
