# Bug T14-2: a restore set apart a job that had never run

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** A job was found running after any end of another, which had been cancelled while it waited for a third. `release --restored` left the third held.

**Cause.** The fix of [T11-1](bug-T11-1-restored-dependencies.md) took every job that had ended to have met its dependencies.

**Fix.** Only one that has completed shows that, or a singleton for its earlier namesakes.

**Test.** `TestAStartAfterAnyEndShowsNothingOfWhatThatJobWaitedFor`.
