# F1: An abandoned stage-in overwrote a completed job's result

**Found by** a model that tested the real programs.

**How it showed.** An agent was paused in a stage-in. The job took another node and completed, and the first command went on writing.

**Cause.** The fleet dropped a silent node from its berth at once, and nothing but the limit ended its command.

**Fix.** A stage-in has a fence of 30 s, which is renewed every 10 s. A saved row names its nodes first. Nothing of the job stages in or starts until each copy that it no longer wants has ended or is past its fence.

**Cost.** Such a job waits up to about 35 s. Stage-ins are frozen in a longer outage of their scheduler.

**What failed.** The first version told a stage-in of its nodes' CPUs, so its watchdog took it for a script with other shares. It could not reach those, and so turned a timeout near the fence into a node's failure: a command that outlasted its limit was tried for ever. `TestNoPieceStartsUnlessItsPrepareCommandSucceeds` caught that. A command that an outage froze until its limit or its own timeout also failed its job. Any that fails after a freeze is now tried again.

**Test.** `TestAStageInOnASilentMachineHasStoppedBeforeItsJobGoesOn`, `TestAStageInThatIsFrozenUntilItsLimitHasNotTimedOut`.
