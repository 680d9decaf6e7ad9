# T33-2: a call to a far piece that had completed kept the caller's nodes (narrowed)

**Found by** a tester, which is a model. It came with T29-1's fix.

**How it showed.** A far viewer completed, and its agent was killed. The model wrote it a line, and exited with 0. The model kept its nodes, and its service ran on and was charged, until the limit.

**Cause.** Only a piece's own machine could say that it was not running. Its silence looked like an outage, which a new tunnel waits out, and since T29-1 the script's end waits for its tunnels.

**Fix.** Once the parent has recorded a piece as completed and ended, its board answers a new call as that machine would: it meets the caller, and closes with nothing said.
A call that resumes a tunnel still goes to the machine, which may have bytes to deliver. Nothing new crosses between sites.

| Option, not built | Why not |
| --- | --- |
| The parent refuses the call, as the tester proposed | A refusal is a closed connection, which is also what a replica that does not lead gives. Every hop would need a new word |
| A completed script takes the first "not running" as final | The far piece may start up to 5 s later, and would lose the bytes |

**What is left.** The caller cannot tell "ended" from "not yet started", so it tries for 15 s, and its end is that late. Meanwhile `tutti show` wrongly says that its cluster has not heard from all of its nodes.
By reading, a caller whose meeting breaks just before the close resumes it with the machine, and waits as before. A tunnel that was already open is T31-1.

**Tests.** `TestACallToAFarPieceThatHasCompletedDoesNotWaitForItsMachine`, and the expected failure `TestKnownACallToAFarPieceThatHasCompletedPutsOffTheCallersEnd`.

**A wrong test.** It first passed without the fix, apparently because the model's short first lease ended the wait. It now lets the lease grow.
