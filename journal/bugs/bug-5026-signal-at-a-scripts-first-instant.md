# 5026: a SIGTERM in a Slurm script's first instant was dropped

**Found by.** CI, twice. A script of `TestBridgeRunsOnceWhateverAScriptDoesToItsJob` began by sending its own job SIGTERM, and its trap never ran.

**Cause.** The pilot passes the signal to the watchdog's oldest child, but only if the watchdog's report said that the script had run. The watchdog writes that after the script has begun, so a script can get ahead of it.

**How we know.** It is inferred, since neither failure kept the script's output, and 110 runs on busy cores, 32 of them beside CPU hogs, never failed.
In the second failure the script lasted 60.008 s around a `sleep 60`, so its `scancel` took under 5 ms. With a trace added, the pilot read the report at about 2.5 times the time of `scancel`. That leaves the watchdog about 10 ms, which is one or two time slices.

**A wrong guess.** That it took a host which stalls. It takes a *fast* machine on which one thread waits its turn. Hogs slow the script as much as the watchdog, which is why they hid it. We also first read the margin as 100 ms, most of which was our trace's own scan of `/proc`.

**Fix.** The oldest child counts as the script as soon as it is no longer Tutti's launcher, whatever the report says. A failed test of `e2e` now prints its scripts' output.

**Test.** `TestAScriptIsFoundBeforeItsWatchdogHasReportedItsStart` gives the search the report that a late watchdog would have left. It fails without the fix.
