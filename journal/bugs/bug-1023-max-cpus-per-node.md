# 1023: under `MaxCPUsPerNode` workflows waited for ever, and nothing warned

**Found by** a tester, which is a model, on real Slurm. The last release has it too.

**Cause.** A piece is an exclusive job, and Slurm takes none on a node with more CPUs than that cap. Its refusal reads like a passing lack of nodes.

**Fix.** Pieces keep off such nodes, and one that needs them is refused with the setting's name. If that leaves no node, the bridge names the setting and does not start. A running one warns of it.

**Turned down.** A job that asks only for the cap would start beside one that overruns on its node, against promise 2.

**Tests.** `TestAPieceHasNoNodeWithMoreCPUsThanAJobMay`, `TestACapOnCPUsIsNamedIfItLeavesNoWholeNode`.

**Cost.** The cap is heeded only under `select/cons_tres`, where it was tried. `MaxCPUsPerSocket`, of later versions, is not read.
