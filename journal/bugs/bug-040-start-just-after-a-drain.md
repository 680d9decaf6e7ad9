# A job started on a node that had just been drained

**Found by** a model, when drains and windows were written.

**How it showed.** A workflow that was armed, or a job whose order was on its way, started up to 7 s after `tutti drain` or `tutti maintenance add` had returned.

**Cause.** Its nodes were given out before the request came. The order may already be with the agent, or the partners may have had go, and no message is sure to overtake those.
Stopping the piece would start its partners alone.

**Fix.** The commands return only once it is true. `Nodes` lists the nodes whose job has yet to start. After the change, a command asks until none of its own is listed, or until 7 s have passed,
when any such start is too late.

**Test.** `TestNothingStartsOnNodesAfterTheCommandThatClosesThem`.

**Cost.** One more field, and one more call for each cluster. The commands may take 7 s.

**What stays.** The API's own answer still comes at once, since calls are promised an answer within 2 s. A program must wait as the commands do.
No other answer is open to it. The go is with the agents from about 2 s before T, so giving up armed holds would gain milliseconds, and an error would say of a drain that stands that it had failed.
`TestKnownAnArmedWorkflowStartsOnANodeThatHasJustBeenDrained` is expected to fail.

**Since then.** The API now waits as the commands did: see [whole changes](../whole-changes.md).
