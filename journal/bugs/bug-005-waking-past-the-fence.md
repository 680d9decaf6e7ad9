# A machine that wakes past its fence runs the old attempt for a moment

**Found by** the developers, who are models, and had written it into the manual as a limit. It stays open. An array that ran over its throttle, and a script that seemed to write after its successor had begun, are the same case.

**Why it has no fix.** A paused machine runs nothing, its watchdog included. When it wakes, its kernel runs the script and the watchdog in whatever order it likes, and the script may be
one instruction from a write. Nothing that Tutti runs there can be sure to come first. Elsewhere, such a machine cannot be told from a dead one, so the only safe course is never to run the job again, against
the promise of 15 minutes. It takes a power switch, or storage that refuses the old attempt. `TUTTI_ATTEMPT` rises with each try, and serves as the token for that.

The window is already as short as the watchdog can make it: it looks at the clock four times a second, and gives no grace past the fence. I found nothing more to take off.
A related case was closed: [an attempt that had been written off](bug-140-up-beside-a-running-site.md) is now killed when its agent returns.

`TestAScriptDoesNothingPastItsFenceWhenItsMachineWakes` is expected to fail.

**Later.** This is now stated behaviour: see [the two contracts](../two-contracts.md).
