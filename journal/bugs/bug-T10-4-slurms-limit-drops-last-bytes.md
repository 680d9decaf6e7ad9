# T10-4: Slurm's limit dropped what a completed piece had sent

**Found by** a tester, which is a model. A listener that came 140 s late got 262,144 of 1,000,000 bytes.

**Cause.** Only a window's worth crossed before the listener came, and Slurm ended the pilot that kept the rest.

**Fix.** Each end tells the other when its script has ended, and that then takes in the rest, up to 256 MB for a piece. Reading ahead all the time was not built, since a sender could then end with as much more unsent.

**Test.** `TestBridgeNeedsNoPilotForAListenerThatIsLate`, on real Slurm.
