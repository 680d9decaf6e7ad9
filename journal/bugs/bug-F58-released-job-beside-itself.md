# Bug F58: a released job ran beside its old self

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** The fence was lifted once its agent had been heard. That agent then fell silent, and the release only sent it a kill.

**Cause.** A stray was known to one leader's memory, and had no fence.

**Fix.** It is adopted and has a run's fence, or is killed while the restore's fence stands: see [adopting](../adopting-after-a-restore.md).

**Test.** `TestAJobThatIsReleasedAfterARestoreDoesNotRunBesideItsSilentSelf`.
