# 820: an agent could fail to start while it removed a damaged record

**Found by** a model that ran the watchdog's tests on a crowded machine. `TestADamagedRecordCountsAsLost` failed once, with "directory not empty".

**Cause.** The record's watchdog was alive, and wrote its report between the emptying of the folder and its removal.

**Fix.** The removal is repeated.

**Test.** `TestALostRecordIsRemovedThoughItsWatchdogStillWritesThere`.

**Cost.** None.
