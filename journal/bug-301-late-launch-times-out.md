# A job within its limit times out if its launch was late

**Found by** a tester, which is a model, in reading new fixes. The script's agent was paused for 3 s at the launch of a two-node job. It exited with 0 after 8 s of its 10, and was `timeout`. The last release completes it.

**Cause,** by reading. The other node counts the limit from its own start. Since [a fix](bug-220-limit-on-another-node.md), `Run.expiry` puts that before the script's exit, whether or not the node had a task. It should count from the job's start, or only if it killed a task.

**Not fixed,** and no test shows it yet: it was found too late for a change to be tested.
