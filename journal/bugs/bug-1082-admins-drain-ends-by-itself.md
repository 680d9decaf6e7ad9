# An admin's drain ended by itself if its reason was in Tutti's own words

**Found by** a tester, which is a model, on real processes, in reading the fix that lets such a drain follow a moved node. The last release lifts it only after a change of leader.

**Cause.** A drain of a node that cannot launch jobs ends once it can, and is known only by how its reason begins.

**Fix.** Such a reason from an admin is kept behind "drained by" and their name. A drain that follows a moved node says so in a field of the request.

**Turned down.** The tester proposed to refuse those words. The last release takes them, and the API would have kept the fault.

**Test.** `TestAnAdminsDrainIsNotTakenForOneThatEndsByItself`. `TestGrowTrustsNoDrainThatEndsByItself` had made its drain in just this way, and now sets the field.
