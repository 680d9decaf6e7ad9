# A script that is missed before a restore can run beside its next attempt

**Found by** a tester, which is a model, on real processes. It is open.

**How it showed.** `down` missed a script on another machine, and the site was restored. That machine was then replaced. The job lost its fence, and ran beside the old attempt.

**Cause.** [A restore forgets which machine had each share](bug-1444-restore-takes-a-machine-for-replaced.md), since it may move the site. An empty agent is then taken for the same machine after a restart.

**No fix was tried.** It looks just like a restore onto new machines, where a fence would hold back every job that was running for 12 minutes. The manual already says that a missed script's job may run again.

**Test.** `TestKnownARestoredScriptOnAReplacedMachineHasNoFence` is expected to fail.

**Later.** Fixed: a restored share [keeps its machine](../holding-after-a-restore.md#fences).
