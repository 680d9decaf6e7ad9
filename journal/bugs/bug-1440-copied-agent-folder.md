# An agent's folder that was copied whole ran a job twice

**Found by** a tester, which is a model, on real processes, in reading the fix to [bug 140](bug-140-up-beside-a-running-site.md). The last release does the same.

**How it showed.** The copy was started on another machine. Its running job was requeued and ran again at once, beside the first attempt.

**Cause.** The copy adopted the script's record, found no watchdog, and reported the share as lost. The scheduler asked whether a share had been given to another machine only if the agent lacked it.

**Fix.** An agent marks an end that it has inferred, and saves the mark with the record. A loss with that mark, from another machine or place than the share was given to, is taken like a missing share: it is given up with its fence.
An end that a watchdog recorded is believed anywhere, and so is any from the same place, so a reboot still requeues at once.

We did not go by the boot id. It cannot tell a reboot from another machine, and containers share one.

**Tests.** `TestALossThatACopyOfAnAgentInfersKeepsItsFence`, and on real processes `TestALossIsFencedIfItIsInferredFromACopyOfAnAgentsRecords`.

**Cost.** A job waits for its fence, up to 12 minutes, if its machine crashes and returns with another host name, or with its folder at another path. A share's state has one more optional field.
