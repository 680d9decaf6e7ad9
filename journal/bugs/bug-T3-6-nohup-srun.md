# T3-6: `nohup srun` lost its job at a logout

**Found by.** A model tester, at 2c2c5b72. The last release has it too.

**How it showed.** The job failed at SIGHUP.

**Cause.** Catching a signal undoes `nohup`'s ignoring it.

**Fix.** SIGHUP is caught only if it was not ignored.

**Test.** `TestAnAllocationUnderNohupOutlivesItsLogin`.
