# A promise was lost to a higher workflow that never needed its nodes

**Found by** a tester, which is a model, on real processes. The last release displaced that promise even sooner, for another cause.

**Cause.** [A joint start that lasted one survey](bug-1504-passing-joint-start.md). Only a part's first joint start had to settle before it displaced a hold.

**Fix.** One that has moved earlier waits for the same 2 s. A hold that begins before then still yields at once.

**Test.** `TestAJointStartThatLastsAMomentDisplacesNoHold`.
