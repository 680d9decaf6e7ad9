# Renaming a node, moving one by hand, and a new address

A review of the manual found three steps that only a sentence guarded, or that were wrong.

**A rename** removes one node and adds another, so a busy machine could get a second job. Comparing hosts fails, since `agent_host = "{node}"` renames the host too. So an edit that removes a node, and brings a new name with the same hardware,
is checked as a move is. Two edits get round it, which is what different machines need, and nothing can tell those from a rename. `restart` asks only that the node is idle, so a job that starts in the seconds of the restart is missed. There all nodes are on one machine anyway, and demanding a drain would break scripts that edit an idle site.
`TestKnownAJobThatStartsDuringARenameSharesItsMachine` is expected to fail.

**A drain ended** when `grow` moved its node to a cluster that had never had it, because that cluster could not yet be told of the name. Keeping drains for unknown names would need a new kind of row. The roster
goes wherever the new site file does, so it carries the drain, with the number of the edit. Only the first leader to have that edit applies it, so a resume stands.

**A replica's new address** was to be given to all the others first, with a restart. Each then waited for the one that was missing, and the site stopped. That wait protects acknowledged jobs, so the steps changed and the
code did not: the new machine starts first. A test follows them for the replica that dials and for the one that is dialled.
