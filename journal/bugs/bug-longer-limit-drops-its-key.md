# A running job's new limit lost its key

**Found by.** A model that read the code.

**How it showed.** In a test, the second call of a `Change` had a key of its own, so a repeat could take effect again.

**Cause.** The call for a running job did not carry the caller's key.

**Fix.** It does.

**Test.** `TestALongerLimitForARunningJobKeepsItsKey`.
