# A script that failed at once runs again if an idle node's agent restarts at its launch

**Found by** a tester, which is a model, in reading new fixes. The last release does the same.

**Cause,** by reading. `dateMiss` keeps a late date for a failed script only if the other node was too late, and not if its agent restarted.

**Not fixed,** and no test shows it yet: it was found too late for a change to be tested.
