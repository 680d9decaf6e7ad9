# T6-3: a guest whose rerun failed at its launch was completed at its host

**Found by** a tester, which is a model. Its output file could not be opened.

**Cause.** An attempt that had used nothing was not recorded.

**Fix.** One that came to its own end is, whatever it used.

**Tests.** `TestAGuestsVerdictIsThatOfWhatFailed`.
