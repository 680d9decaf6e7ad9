# A hetjob that completed in an outage runs again for a node that died later

**Found by** a tester, which is a model, in reading new fixes. The other group's scheduler was down, the script exited with 0, and that group's node died 5 s later. The last release runs it once.

**Cause.** The script's agent tries only its own piece's nodes, and only if its own scheduler is silent. The other cluster dates the death by the last word before the outage.

**Not fixed,** and no test shows it yet: it was found too late for a change to be tested.
