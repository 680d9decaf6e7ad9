# A dead service on Slurm counted as completed

In seed 73014444170, a service's first node died at 161 s, and its partner exited with 0 at 188 s. The parent told the service to finish. The bridge gave the silent pilot that outcome, and the
workflow was `completed`, though its work had run for 27 s without the service. It should have been held.

A silent pilot that was stopped for its partner's failure already counted as a loss. One that is told to finish now does too, if it fell silent while the bridge was watching.

Seeds with Slurm and services still fail in two other ways, 3 of the first 260, as they did before. In 73014444239 and 73014444283 a piece reaches its limit. A like seed that was read had
its bridge down for 399 s, while a piece waited for its cue, and the workload's limits allow for 200 s. In 73014444289 a workflow is held as "may have completed", and the judge sees no cause. Those were left as they are.
