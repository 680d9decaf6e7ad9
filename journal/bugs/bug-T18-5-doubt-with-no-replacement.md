# T18-5: a completed job was held for a stage-in that never ran

**Found by.** A model tester who read that fix.

**How it showed.** Its agent was away past the fence, on a cluster with no free node.

**Cause.** My fix for T9-5 took a passed fence for a stage-in, to spare a field.

**Fix.** The lost share records that a replacement has been told to stage in.

**Test.** Only the tester's script, which takes four minutes.
