# After any move, a dead machine made every `grow` and `restart` fail

**Found by** a tester, which is a model, on real processes. It came from [the fixes to moves](bug-421-node-moves-with-a-fenced-job.md), so the last release did not have it.

**How it showed.** A node had moved long ago. Its old agent died with a job on another node. From then on each edit was refused as if the first node were moving with a job on it, even after `tutti dead`.

**Cause.** The checks looked at every node that had ever moved. And a removed node counted as busy for as long as its agent owed word of any job, since that is what makes `up` start such an agent.

**Fix.** The checks look only at nodes that move in this edit, or whose new agent has yet to start. A removed node is busy by the same rule as any other, and `Nodes` says in a field of its own whose agents owe word.

**Cost.** `removed_busy` no longer has a node whose job is past its fence. `removed_unheard` does.

**Test.** `TestADeadMachineHoldsUpNoMoveAndNoLaterEdit`.
