# An ended job is shown as running for 8 s if its watchdog hangs before its agent

**Found by** a tester, which is a model, on real processes. The last release does the same. It is open.

**How it showed.** A watchdog was paused, its script exited, and its agent was paused 1 to 3 s later. The job was `running` for up to 7.5 s after its end, where 5 s is promised.

**Cause.** A silence counts from the agent's last word. The agent tells of a stalled watchdog only after 3 s, and until then its words vouch for a script of which it has heard nothing.

**Tried.** We dated the silence of a script's agent 3.5 s earlier. On real processes the job was then `unknown` within 4.7 s, for gaps of 2.5 to 3.3 s. It was left out for three reasons, found by reading:

- It is not the whole bound. A stall may go untold for 3.5 s, and a silence is noticed only after 2 s, or 3 s behind relays.
- Every script would be `unknown` after a restart of its agent of little over a second, and through many changes of leader.
- A new leader's short wait for its agents goes by the same date, so answers would wait longer.

A whole fix needs a much faster heartbeat in each watchdog, and there was no time to try that under load.

**Test.** `TestKnownAnAgentsLastWordVouchesForAWatchdogThatHasJustStalled` is expected to fail.

**Later.** It is fixed by [a faster heartbeat](../a-doubt-about-a-limit.md).
