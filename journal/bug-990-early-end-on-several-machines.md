# A narrow job takes the first nodes of an early end

**Found by** a developer, which is a model, in the simulator, when the control of another test failed. It was not tried on real processes.

**How it showed.** A job on four machines ended two hours before its limit. A workflow of priority 5 was promised those nodes, and its other cluster was idle. A job of priority 0 took two of them, and the workflow waited an hour.
The last release does the same. An ordinary job in the workflow's place waits too. With all the nodes under one agent, the workflow starts at once.

**Cause.** By that control, each agent frees its own nodes, and the plan counts the others as busy until the job's limit. So the narrow job looks like backfill. It delays no reserved start, but the manual gives such room to a held workflow first.

**Fix.** None was tried. The plan could expect the rest of a job's nodes soon, once its script has ended.

**Test.** `TestKnownANarrowJobTakesTheFirstNodesOfAnEarlyEndFromAPromisedWorkflow` is expected to fail.
