# T80-6: a first step no longer waits for every node's start

A model tester paused one node's watchdog over T. A short script's `srun -N1` ran on another node and exited with 0, and the workflow was held, since it may have completed.

**Cause.** A first step waits for the roster. That used to be sent once every node had started, and now comes before T, so that the launch can be made ready.
A script's own commands never had that wait. A step that uses the paused node still starts no task there.

**Open.** Waiting again for word of every start would put two trips to the leader back between T and the ranks. No other fix has been tried.
