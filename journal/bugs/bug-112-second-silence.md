# A job that had long ended was running again between two silences

**Found by** a tester, which is a model. One agent returned with word of the end just as another fell silent.

**Cause.** The 5 s were counted from the second agent's last word.

**Fix.** For a run that is being stopped, a silence dates from the earlier one, or from the script's exit. I first took the end of its last process, and the outside check then caught a listing at 5.1 s (`TestASilenceDuringAScriptsGraceCountsFromItsExit`).

**Tests.** `TestAJobThatEndedLongAgoStaysUnknownThroughASecondSilence`.

**Cost.** None.
