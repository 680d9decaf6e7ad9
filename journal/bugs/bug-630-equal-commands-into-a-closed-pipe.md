# Equal `sbatch` commands into a closed pipe make one job between them

**Found by** a tester, which is a model, in reading [a fix](bug-449-sbatch-dies-before-it-prints.md). Six equal commands, piped into `head -1`, made two jobs. The last release makes six.

**Cause.** A command that cannot print its id fails and leaves its note, so the next equal one is its repeat.

**Why it stays.** That is what a caller does who gave up and tries again, and `sbatch` sees the same in both cases: no reader, a failure, and the same command. One of the two must lose. Each of these commands
reports failure, whereas the second job of the other case comes in silence. The changelog says what to do. `TestAnSbatchThatCannotPrintItsIDIsFoundByItsRepeat` pins the choice.
It breaks no promise, since no command that lacks a job of its own has reported success.

**Settled** by [giving no success to a key in doubt](../keys-in-doubt.md).
