# A site that format 2 or 3 had once restored did not start after the upgrade

**Found by** a tester, which is a model, on real processes, with the old releases' own programs. The last release starts it.

**How it showed.** Every replica of the quieter schedulers said that its data was from before the last restore, and advised another. The data was sound, and by then in a format that the old program refuses.

**Cause.** To guard a restore that left no mark, a replica must have reached the number in `restored.json`. In format 4 every scheduler goes on from that number. Formats 2 and 3 moved each on from its own count, and recorded the highest.
With a backup over five hours old, that was large enough to be believed.

**Fix.** The number is taken as it is only if it is that of its date, which is how format 4 chooses it. Otherwise a scheduler may lie a thousand million below it, which is more than any has had jobs.

**Turned down.** One margin for all, as the tester first proposed. Format 4's numbers rise by 5,000 a second, so it would have missed a folder from before a second restore within days.

**Test.** `TestTheMarkOfAnOldRestoreAllowsForQuietSchedulers`. The tester's script passes too.
