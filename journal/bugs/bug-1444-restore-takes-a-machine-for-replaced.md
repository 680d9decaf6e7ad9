# After a restore into an empty folder, jobs waited for the fence of a machine that was in touch

**Found by** a tester, which is a model, on real processes, in reading the fixes to bugs 1053 and 140, of which the first caused it.

**Cause.** A share names its machine by the generation of the agent's credential. A new site's credentials begin again, so a machine that had ever been replaced looked replaced once more.

**Fix.** A restore forgets the machine, as it does the place.

**Test.** `TestARestoredShareIsOnNoMachineInParticular`.

**Later.** That now takes [`--machines-are-off`](../holding-after-a-restore.md#fences).
