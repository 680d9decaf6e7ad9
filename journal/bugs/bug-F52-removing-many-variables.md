# F52: an alternative that removed 60,000 variables stalled each leader

**Found** by a model that tested under stress. The parent stood still for 47 s.

**Cause.** Each removal went through the whole environment.

**Fix.** The removals are noted by name, and the environment is filtered once.

**Test:** `TestRemovingManyVariablesTakesOneLookAtEach`.
