# Q16: each member of an ensemble sent its inputs again

**Found by** a model tester.

**How it showed.** With `dir = "~/runs/N"`, five members sent five times the bytes.

**Cause.** The parent remembered earlier folders as they were typed, and only a job's own was expanded.

**Fix.** The receiver reports the folder's real name, and the parent remembers that.

**What went wrong.** Expanding the others at the host would have run the account's profile up to four more times, and with the wrong job's variables.

**Test.** `TestAnEnsembleIsToldTheRealNameOfTheFirstFolder`.
