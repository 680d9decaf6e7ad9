# Replacing a silent machine ran again a job that may have completed

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-1160-completed-beside-a-silent-machine.md). The last release lets it complete.

**Cause.** After the fence, the new machine's empty inventory counted as word that the old one had failed as it fell silent.

**Fix.** It says nothing of the old machine, so a share on which a doubt rests stays lost.

**Cost.** Only its owner can then settle such a job, by a release or a cancel, and the share's row stays, as for a machine that never returns.

**Test.** A case of `TestALossThatRestsOnSilenceAloneSaysWhatElseMayHaveHappened`.
