# A dead service on Slurm counted as completed

In seed 73014444170, a service's first node died at 161 s, and its partner exited with 0 at 188 s. The parent told the service to finish. The bridge gave the silent pilot that outcome, and the
workflow was `completed`, though its work had run for 27 s without the service. It should have been held.

A silent pilot that was stopped for its partner's failure already counted as a loss. One that is told to finish now does too, if it fell silent while the bridge was watching.

Three more of the first 260 seeds with Slurm and services failed, as they had before. Two are [bug 3811](bug-3811-an-outage-uses-up-a-waiting-pieces-limit.md).

In 73014444289 the judge was wrong. A bridge died when the service had a lease of 40 s, and its partner one of 60 s. The service was stopped at 40 s, and the partner exited with 0 at 42 s.
The manual says that such a workflow is held, and it was. The judge knew only lost receipts and dead nodes as causes. It now also takes this one, if the witnesses show just that for the latest attempt.
