# Q17: a script began 8 to 15 s after T, and was shown as started at T

**Found by** a tester, which is a model.

**How it showed.** Its interpreter's file was slow to open, or its launcher was paused just before `exec`, or its owner's profile was slow.

**Cause.** The launcher looked at the clock, reported that time as the start, and only then ran the profile and called `exec`.

**Fix.** See [a start is an exec](../a-start-is-an-exec.md).

**Test.** Those in `watchdog/window_test.go`. A lease on the interpreter's file holds up `exec` and nothing before it.

**What it costs, and what stays.** On Tutti's own nodes, a piece whose profile took over 4 s then [never started](bug-Q17-a-slow-profile-never-starts.md).
