# 5026: a SIGTERM in a Slurm script's first instant may be dropped (open)

**Found by.** CI, while its host stalled. A script of `TestBridgeRunsOnceWhateverAScriptDoesToItsJob` began by sending its own job SIGTERM, and its trap never ran.

**Likely cause,** by reading only. The pilot passes the signal on through the watchdog's saved report, and passes on nothing if that does not yet say that the script has run. A watchdog that is held up just after the launch would leave that gap. The script's `scancel` may instead have failed, since its output was not kept.

No fix was attempted, and no test shows it at will.
