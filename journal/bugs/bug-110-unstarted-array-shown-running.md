# An array was `running` though no task had started

**Found by** a tester, which was a model. The only task that was sent out went to a silent machine. The task was `unknown`, and the array `running`, with a start time.

**Cause.** A job's row gets a start when it is sent out, and the array took that for a fact. With one task, another rule hid it.

**Fix.** The lobby is given a task's start only once its nodes have confirmed it. Until then the array is pending, or `unknown` when its task is.

**Test.** `TestAnArrayWhoseOnlyStartIsUnconfirmedIsUnknown`.
