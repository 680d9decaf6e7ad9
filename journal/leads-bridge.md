# What became of the leads on Slurm clusters and partners

Model testers and reviewers left these, each seen once or only read.

| Lead | Result |
| --- | --- |
| Seven places where Slurm's source disagrees | Six had been [mended](bugs/bug-newer-slurms-words.md). The seventh is [5400](bugs/bug-5400-lead-lacks-time-to-power-down.md) |
| A topology's reasons in place of `Resources` | Already taken for a wait for nodes, by a guess at their words. Not run on such a version |
| `squeue --name` is deprecated | It still works. Unchanged |
| A suspension comes out of a piece's limit | As the manual says: its partners and its reservation end on time |
| A slow controller makes a preempted piece `completed` | [5007](bugs/bug-5007-unexplained-signal-and-exit-0.md) |
| `tutti requeue` from another machine | [5402](bugs/bug-5402-requeue-from-another-slurm-node.md) |
| Nodes that are powering down cost a start | 5400 |
| Starts lost to failed prologs under load | Not repeated. Without spares, that is a listed cause |
| `ReqResv=YES` | On real Slurm the workflow fails at once, with Slurm's words |
| A plug-in's refusal | [5403](bugs/bug-5403-plugins-refusal-waits-for-ever.md) |
| Slow `sbatch` calls starve the pulse | Gone, by reading: the pulse is renewed beside a long visit |
| A guest that never ran becomes "no such job" at its host | Still so. It used nothing there, and its home has its record |
| `tutti signal` at the host, and `sacct -M` for a partner's cluster | [5404](bugs/bug-5404-commands-and-guests.md) |
| `queue -M` and `history -M` for a partner's cluster | Still refused. Those flags name schedulers, and such jobs are the parent's |
| A new leader forgives guests that evicted in vain | Still so, by reading. That only paces a partner's new holds. Bills are in rows |
| `output` gets no answer for an expired or remapped guest | Still so, by reading. It is a refusal, with a poor reason |
| A new offer leaves held guests, and a host's cancel of a completed one | [5401](bugs/bug-5401-idle-guests-verdicts.md) |
| A large array's first tasks start after later ones at a partner | Not repeated in one try: of 9,000 tasks on 512 nodes, the first 512 ran |
