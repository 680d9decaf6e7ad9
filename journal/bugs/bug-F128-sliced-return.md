# Bug F128: `restart --site` could not put a machine back sliced

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** The command failed after 90 s, and the slices were down.

**Cause.** The agents to restart were found by comparing with the roster that the command began with, and removed nodes were left out.

**Fix.** They are found from what lasts: the roster's list of machines whose slices have changed, and the leader's word that their nodes are down.

**Test.** `TestAMachineThatIsPutBackSlicedComesUpDrained`.
