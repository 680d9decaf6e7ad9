# T16-3: a bridge that was cut off from Slurm kept guards from ending a dead job

**Found by.** A model tester who read that fix.

**How it showed.** A pilot hung at its gate while the bridge could not reach the controller. Its job still had its nodes after 60 s. Before the fix for E20 they were free in 7.

**Cause.** That fix had guards ring the bridge, and take any answer as a sign that it would end the job itself.

**Fix.** The bridge answers a guard only while it reaches Slurm. Bounding the excuses in the guard would not have helped where Slurm hides the pulse.

**Test.** `TestABridgeThatCannotReachSlurmDoesNotCallOffAGuard`.
