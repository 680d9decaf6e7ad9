# Four findings of a late reading

A model that had written none of the code found these. Only the first is fixed, in part.

**A dead machine is overcharged.** In `check run --plan machines --seed 7`, `dies-under-step` paid 67 node-seconds too many. Its second machine died at 195 s, and its script ended at 268 s, before that machine was given up.
`Fleet.charge` counts every share for at least as long as its script, and `writeOff` uses it too. A started share that is given up now pays only up to its last word, and its return corrects that.
`TestAMachineThatDiesJustBeforeItsScriptEndsIsChargedToItsLastWord` shows it. If the machine boots again, `lose` or `reconcileLost` raises the charge to the script's time once more: 28 node-seconds for 18, in `TestADeadMachineThatBootsAgainIsStillChargedToItsLastWord`.
A fix must tell that from an agent that restarted on a machine which the script could still use. In the same run, which ran out of memory, one script noted an exit with 0 about 2 s before its limit, and its job ended as `timeout`. That has no cause yet.

**An old site whose nodes end in `-slice1` does not open.** A slice is told by its name alone, so to accept those would merge them into one machine. The fix is to ask the site, or to name slices in a way that was never allowed.

**Spares ignore machines.** A hold of 8 to 255 slices keeps one spare slice, and a machine that dies takes all of its own. This was read, and not run.

**The mark on an output in a closed folder outlives a launcher that is killed.** It names no job, so it blocks any retry on that file until `chmod -t`. This too was only read.
