# An array's tasks that were made after a restore emptied their output

**Found by** a model helper reading the code, and reproduced in a unit test.

**How it showed.** A large array's tasks are made a slice at a time. Those that a backup caught unmade began again at attempt 1 after a restore, though they might have run, and so emptied their files.

**Cause.** A restore counts an attempt in each job's row, and these had none.

**Fix.** A restore saves the backup's last job number. A job that is made with a number up to that begins at attempt 2, on a cluster and on the parent.

**Test.** `TestATaskThatIsMadeAfterARestoreMayHaveRun`.

**Cost.** One field in each counter.
