# A task that was cancelled before its start made its array running

**Found by** a tester (a model), on real processes.

**How it showed.** A task was sent to a paused agent, and cancelled. Its history said "started", and its array was `running`, until the agent returned.

**Cause.** A running job's row has the time of its order as its start. That was put right from the run only while the job's state was running.

**Fix.** A cancel drops that time unless the start is confirmed. The run's end then says whether there was one. The history of an unconfirmed job has no start either.

**Tests.** `TestATaskThatIsCancelledBeforeWordOfItsStartShowsNone`. `TestAJobThatIsCancelledInASilenceKeepsItsStart` guards the neighbouring case.

**Cost.** A job that had started unheard shows no start between its cancel and word of its end.
