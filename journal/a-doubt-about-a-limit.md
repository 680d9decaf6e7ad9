# A doubt about a limit goes to the job

A node that was cut off stopped tasks within their job's limit, if the script had started late or had frozen first. And a job that had lost time to a freeze was called `timeout`, which is final.
Expected failures showed the first on real watchdogs, and the manual admitted the second.

| Change | What it gains | What it costs |
| --- | --- | --- |
| A node that stands by allows for the latest start until the script's node has called. Every script now calls, 20 s before its limit | A late script's tasks have its whole limit | Up to 4 s more for tasks that are cut off. A handshake with each node for any job that comes so near its limit |
| If its limit falls in the 2 minutes before its fence, it goes on until it freezes | It outwaits a script that froze first | If it falls silent, a job with a limit of over 10 minutes may wait 2 minutes longer to run again |
| A limit that comes without all frozen time given back is a loss, and so is one beside a partner that was frozen for longer | The job runs again | One that would have timed out anyway does so twice |

**Rejected.**

- The whole 4 s for every node. In an outage, tasks would get one SIGTERM from `srun` and another from their node. A node that cannot be called cannot hear `srun` either.
- More time for the script's own node too. Its limit is what frees a silent job's other nodes, so promises on them would wait 2 minutes more. It stops on time, and counts as cut short if it could not compare fences.
- Adding the 2 minutes only where the scheduler believes the fence to be near. A lost renewal makes the true fence earlier than it believes, and two attempts could then run at once.

## A watchdog that hangs before its agent

An agent's word vouched for a watchdog that had been still for up to 3 s. A watchdog now beats each time that it wakes, which was already every 0.25 s, and a script's stall is told after 0.75 s.
The silence of its agent is dated that much earlier, so the script is `unknown` 4 s after the agent's last word, and within 4.75 s of its watchdog's. A stall that is told early shows nothing by itself, so one on a busy machine costs only two reports.
100 idle watchdogs took 26% of a core before and 24% after, and their agent 2%, in one run each on a busy machine. With all 100 scripts spinning on four cores, none of 22 listings showed one as `unknown`.
