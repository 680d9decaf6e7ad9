# T1-2: a job that had completed unheard was failed for its deadline

**Found by** a model tester.

**How it showed.** Its agent stayed away past the job's last start. The job was `failed` for good, and its dependent was cancelled.

**Cause.** The lobby waited only for the lost attempt's fence, and not for word of it.

**Fix.** Before it fails a job for want of a start, the lobby asks whether word of a silent machine could still complete it. If so the job is held, and it ends one way or the other when the machine is heard or declared dead. The same goes for a job whose reservation has ended.

**A wrong guess.** The first version also held a job with no script whose other nodes had been stopped. `TestAJobWhoseDeadlinePassesInASilenceKeepsNoNodes` caught that.

**Cost.** If the machine has died, the job and its dependents wait for `tutti dead` or `tutti settle`.

**Test.** `TestAJobThatMayHaveCompletedUnheardIsNotFailedForItsDeadline`.
