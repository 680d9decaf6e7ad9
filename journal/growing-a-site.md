# Growing a site

## The problem

The first version refused any change to nodes or clusters. Shares name nodes by position, holds count classes by position,
and an agent's greeting is a digest of its nodes' positions. An ordinary edit moves all three: a wider range shifts the
tables after it, classes are sorted by scarcity, and the default is to split a cluster's nodes evenly between two agents.
Restarting an agent to give it other nodes ends every job on its simulated nodes.

## Options

These were weighed on paper, and only the last was built.

| Option | Against it |
| --- | --- |
| Store names in rows | Old rows and running watchdogs still have numbers, and the agents' halves still move |
| Accept only a file that appends, with its agents listed | `ash[1-4]` to `ash[1-8]`, the first edit that anyone would try, is refused |
| Keep the numbers in the replicated rows | An agent needs them before it has a session, to adopt its scripts |
| Keep each old site file, and fold them | Every process would parse all of them at each start |
| A roster beside the site file | One more file to copy |

The planner already took a need's classes in order of preference, so classes could keep their numbers and have their order
of scarcity kept apart. New nodes always get new agents, and so no old agent hears of the change at all.

## Replicas with different files

A replica with the old file cannot load a share on a new node, and used to fail. In the middle of a restart that could take
a majority away. Now a leader saves its layouts before any other row, and a replica that does not know them keeps its log
and its vote but runs no scheduler. Barring it from elections looked simpler, but it may have the only log that can win.
So it wins, brings the others up to date, and resigns.

## Old credentials

A listing asks each scheduler in the credential, so it would have left out a new cluster without a word. Every answer now
says how many clusters there are. That left a gap while the new cluster had jobs and the parent had not been restarted, so
a new cluster takes none until its first session with the parent.

Fixing the client's listings was not enough. The Slurm commands, the page, `nodes` and `share` each took their clusters from
the credential. The Slurm commands then paid for one status call. We also first let an unknown cluster's name wait for the
site's answer, and a test with a misspelt name and no quorum showed what that costs. It now waits 2.5 s at most.

Most of those calls were needless. A name that the credential explains needs none, and a listing of jobs asks the parent
anyway. A command that wants every cluster's nodes still asks the parent, which is the first to know of a new one, but does
so beside its other calls. Medians of 60 alternating runs, on two clusters of four nodes at a load average of 60 on 32 cores:

| command | asking first | now |
| --- | --- | --- |
| `squeue -p a` | 24.4 ms | 20.3 ms |
| `sinfo -p a` | 19.6 ms | 15.3 ms |
| `sinfo` | 20.6 ms | 20.5 ms |

`sbatch -p batch` still asks first, because a new cluster could have that name. It took 32 ms, against 18 ms with `-M a`,
and some of that is for describing the cluster's nodes.

## Restarting

We expected to need a pause around each promised start. We did not build one, because the test did not call for it: with a
start every 100 ms and 4,497 short jobs beside them, six restarts of all nine replicas broke none of 100 promises, and the
latest start was 1 ms from its time. That is on one machine, where a handover is far shorter than the 2 s for which nodes
are armed. Harrowgate's 15 replicas took 2.7 to 3.4 s with 40,000 jobs queued, at a load average of 35 to 45 on 32 cores.

Reading the transport showed a gap that this test is too small to meet. In a cluster of thousands of agents, they take
seconds to dial a replica that has returned, and being ready does not wait for them. A leader's restart now waits that long.

## Upgrading from format 1

A replica of the first version would skip the fields that it does not know, and so start held jobs and ignore dependencies
as soon as it led. Mixing could have been made safe by refusing new features until every process had said that it was new.
That would be code for one upgrade, so the peer protocol's number went up instead, and this upgrade stops the whole site.
In a trial, stopping only the processes kept a running script alive across it.

The trial also showed a replica that refused its folder saying only `http: Server closed`. The server's goroutine won a race
to give the cause of stopping.

## Removing and changing nodes

At 100,000 nodes hardware changes every week, and both edits were refused. Renumbering the nodes would have meant rewriting shares,
holds and every agent's greeting, and moving the relays' blocks. So a removed node keeps its position, class and agent in the roster, and the
fleet treats it as drained for good. A changed node moves to another class, and a class that is left empty stays. No stored number changes its
meaning, and an agent's greeting has no attributes in it, so no agent restarts. The holds are fitted again once, by the first leader with the new file.

Retiring a changed node and adding it afresh would have needed only one mechanism, but would put two positions on one machine, and so
possibly two jobs. The cost of our way is that the roster never shrinks, and empty classes count toward the limit on kinds of node.
