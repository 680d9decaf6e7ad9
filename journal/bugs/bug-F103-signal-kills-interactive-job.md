# F103: a handled signal killed an interactive job

**Found by.** A model tester, at 1eb30806.

**How it showed.** `scancel --full -s USR1` failed the job with 138.

**Cause.** The script and the `cat` that keep such a job going are ordinary processes, and got the signal too.

**Fix.** They are marked in their environment, and spared like Tutti's other processes. A signal for the script goes to the command, or to the tasks if that is `srun`. Having the script ignore signals would have left `-s TERM` and `-s STOP`, and dropped a signal for the script.

**Test.** `TestAnInteractiveJobOutlivesASignalThatItsProgramHandles`.

**What a tester then found.** A signal for steps missed the task of `srun --pty` (T4-3). That has a mark of its own now.
