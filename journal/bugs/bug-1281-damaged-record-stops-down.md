# One damaged record kept `down` from stopping an agent's other scripts

**Found by** a model, and reproduced with real watchdogs and scripts.

**How it showed.** A script's `charge` file was damaged, and its watchdog was gone. `down` failed, and the agent's other scripts ran on.

**Cause.** It opened the records as an agent does, and that ended at the first which could not be read.

**Fix.** It stops every script that it can, and then fails with the names of the damaged records.

**What stays.** The agent still does not start until such a record is removed, as the manual says. Nothing can find that script's processes, so its node must not be offered.

**Test.** `TestADamagedRecordWithNoWatchdogSparesNoOtherScript`.
