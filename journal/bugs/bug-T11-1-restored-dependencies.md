# Bug T11-1: a restore did not learn from a dependent that had begun

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** An array was found running. The job that it had waited for was held, and cancelling that killed the tasks. In T11-2, `release --restored` ran a finished singleton again, beside the next.

**Cause.** Adoption met only the found job's own dependencies, and drew nothing from them.

**Fix.** It meets its array's too. What they name has ended, as has what that waited for, so all those are left out of `release --restored`. Their owners can still release them. That is done in slices and is not saved, so a change of leader in those moments leaves the rest of a large array with an ordinary restore's hold.

**Test.** `TestAStartSinceTheBackupShowsThatWhatItWaitedForHadEnded`.
