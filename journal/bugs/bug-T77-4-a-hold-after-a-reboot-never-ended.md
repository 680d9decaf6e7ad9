# T77-4: a job that was held after a reboot never went on by itself (and T77-3, which is open)

**Found by** a model tester.

**How it showed.** A job's machine lost power, and the file server came back 40 s after it. The job was rightly held, and stayed so once its folder could be read.

**Cause.** When an agent in touch has lost a script, [the search](../searching-for-a-receipt.md) comes before the script is written off. At its timeout the script was written off all the same, and nothing was left to search for.

**Fix.** At the timeout the script is given up instead, as on a silent machine, and the search goes on. It ends after an hour, since a deleted folder would otherwise keep the run on the books for ever.

**Test.** `TestAJobThatIsHeldAfterARebootGoesOnOnceItsFolderCanBeRead`.

**Cost.** For up to an hour, such a job's machine is listed as unheard.

**T77-3 is open.** If most of a cluster's machines fall silent at once, their jobs wait for the long fence even past their limits, though the manual says that a limit ends the wait.
Ending it there takes one line. But the fault is then likely to be the scheduler's own, and those jobs have most likely completed. Any whose receipts the few machines in touch cannot read would run twice.
So it was not tried. `TestKnownALimitDoesNotEndTheWaitWhenMostMachinesFallSilentAtOnce` is expected to fail.
