# T53-1 to T53-3: retries that ran twice, or too early

**Found by** a model tester, in plain use of `tutti retry`, before its first release.

| Find | Cause | Fix |
| --- | --- | --- |
| Retrying a task and then its array ran the task twice | The key came from the id that was named, and a task had two ids that could be | A task is retried only with its array |
| The retry of a singleton ran beside an ordinary job of its name | The client looks for those namesakes at a submission, and a replica cannot | It is refused |
| A task's retry lost the dependency and the limit that it had been given later | It was made from its array's spec | The retry takes the tasks' longest limit, and is refused if one has dependencies of its own |

Keeping the retry of one task would have needed both keys to be looked up and saved in one batch, and so the whole retry inside the scheduler's loop, where an array's 20,000 finished tasks would be read from the disk. We did not build that.

The test is `TestARetryKeepsWhatWasChangedOrIsRefused`.
