# 1034: on Slurm, a script that emptied its `TMPDIR` had "lost a node", and ran again

**Found by** a tester, which is a model, on real Slurm. The last release has it too.

**Cause.** Where a site's prolog gives each job a `TMPDIR`, the pilot kept its record there. A watchdog that finds its record gone stops its script.

**Fix.** The record is in a hidden folder of `/tmp`, or of `TMPDIR` if that cannot be made or has no room. So `rm -rf /tmp/*` in a job's own `/tmp` spares it too.

**Test.** `TestBridgeRunsOnceAScriptThatRemovesTheTMPDIRThatItsSiteGaveIt`.

**Cost.** The script's own copy is still in `TMPDIR`, so it may be moved with the results, and `$0` is then gone. A script that removes even hidden folders of `/tmp` still loses its record.

**Settled.** What can be read in two ways is now [held](../evidence-on-slurm.md).
