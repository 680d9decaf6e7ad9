# A finished job was running while its watchdog was stopped

**Found by** a model that read the code. If a paused machine's agent woke before its watchdog, it repeated the last report, which said that the script was running.

**Cause.** An agent passed on a watchdog's last report with no regard to its age.

**Fix.** The agent says when a watchdog has shown no sign of life for 3 s, in its first report too. The scheduler counts that as a silence from the last sign, so the job is `unknown`.

**Tests.** `TestAJobWhoseWatchdogHasStalledIsUnknown` and `TestAPausedWatchdogIsSaidToHaveStalled`.

**Cost.** A job is also unknown while its watchdog is starved for 5 s.
