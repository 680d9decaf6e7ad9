# Bug E17: a paused leader ran `power_off` on waking

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** By reading. A new leader keeps the nodes out for the program's limit and 30 s. An old one that woke later would switch off a machine that had jobs again.

**Cause.** Nothing tied the program's start to that time.

**Fix.** The program must start within 20 s of the drain. Its keeper, a process of its own, checks that last of all, by a clock that counts sleep. The other 10 s are for killing it at its limit. A leader whose disk takes over 20 s switches nothing off, and its jobs wait for their fences.

To check the lead again before the start would not do, since the pause may follow any check. For the same reason nothing can help if the whole machine is frozen once the program runs: only the power controller could refuse a late command.

**Test.** `TestAProgramDoesNotStartAfterItsTime` and `TestPowerOffMustEndBeforeItsNodesMayReturn`.
