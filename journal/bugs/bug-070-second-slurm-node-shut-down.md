# A clean shutdown of a Slurm piece's second node failed the workflow

**Found by** a tester, which was a model, on real Slurm. SIGTERM ended the tasks there, `srun` exited with 143, and the workflow was `failed` for good. A crash of the same node ran it again.

**Cause.** The watchdog knows a shutdown by the SIGTERM that it gets itself. On another node only the guard gets one, and it told nobody.

**Fix.** A guard now says that it has had SIGTERM, and says so before it answers a sweep. If the guard on the pilot's own node has had none within a second, that node is shutting down. The script is
stopped, and its end counts as a lost node even if it has exited with 0 meanwhile.

**What I had to think twice about.** `scancel --signal=TERM` also reaches the guards, and is no failure. Go does not say who sent a signal. But Slurm signals a step on every node, and a
shutdown only one, so the pilot's own guard tells them apart. In that case the guards are now told to stay, where they used to kill the tasks after 5 s. I also meant to have the guard date its signal by its mark.
The two clocks drift by a second a day, so the pilot dates it as it hears it.

**Tests.** `TestBridgeRunsAgainWhateverAScriptMakesOfALostNode` and `TestBridgeRunsOnceWhateverAScriptDoesToItsJob`, on real Slurm.
