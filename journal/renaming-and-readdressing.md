# Renaming a node, moving one by hand, and a new address

A review of the manual found three steps that only a sentence guarded, or that were wrong.

**A rename** removes one node and adds another, so a busy machine could get a second job. Comparing hosts fails, since `agent_host = "{node}"` renames the host too. So an edit that removes a node, and brings a new name with the same hardware,
is checked as a move is. Two edits get round it, which is what different machines need, and nothing can tell those from a rename. `restart` asks only that the node is idle, so a job that starts in the seconds of the restart is missed. There all nodes are on one machine anyway, and demanding a drain would break scripts that edit an idle site.
`TestKnownAJobThatStartsDuringARenameSharesItsMachine` is expected to fail.

**A drain ended** when `grow` moved its node to a cluster that had never had it, because that cluster could not yet be told of the name. Keeping drains for unknown names would need a new kind of row. The roster
goes wherever the new site file does, so it carries the drain, with the number of the edit. Only the first leader to have that edit applies it, so a resume stands.

**A replica's new address** was to be given to all the others first, with a restart. Each then waited for the one that was missing, and the site stopped. That wait protects acknowledged jobs, so the steps changed and the
code did not: the new machine starts first. A test follows them for the replica that dials and for the one that is dialled.

## A rule at the machine

No edit shows that two names are one machine, but the removed node's script is running there. A new agent of a site with removed nodes now looks for such a script before its first launch, by its watchdog and the credential beside its record.
If there is one, the launch fails as on any [node that cannot launch](nodes-that-cannot-launch.md): the job goes elsewhere at no cost, and the node is drained with the reason until the check passes. That covers a start during the restart, and two edits.

| When to look | Verdict |
| --- | --- |
| As the agent starts | Too early: `restart` starts it before the leader has the removal. It would also make `restart` wait for a job. Not built |
| In every agent, at every launch | On one machine, the agents that stay would be drained by a neighbour's removal. Not built |
| At a new agent's first launch | Chosen. A leader that gives it work has the removal |

**A wrong guess.** The first version found no removed node, since an agent keeps only its own nodes of the site. Both new tests showed that.

On a site of one machine, new nodes now wait for the scripts of removed ones. They are the same machine.
