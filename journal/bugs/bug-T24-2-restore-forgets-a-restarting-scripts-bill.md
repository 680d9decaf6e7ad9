# T24-2: a restore forgot the bill and history of a run whose script was due to start again

**Found by.** A model tester, who tried our fixes of restores. It came with d33b843a.

**How it showed.** After a backup in the grace of `restart-piece`, and a whole restore, the script's node was charged nothing, and the history had no start.

**Cause.** The run was dropped with no charge or history, since its adoption would bring both. None followed.

**Fix.** Such a run is always charged and told of. The job's row keeps what it takes to undo that, and only an adoption of the same attempt does so.

**Wrong guess.** The first try dated that record before the "requeued" event was written. The clock moves within a step, so the event survived the adoption.

**Test.** `TestARunWhoseScriptWasDueToStartAgainAtTheBackupIsChargedAndToldOfOnce`.
