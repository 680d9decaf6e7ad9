# A job that exited with 0 for a lost node gave its other nodes away

**Found by** a tester, which is a model, in trying to break the fixes to outcomes. A lower job took them before the job was requeued.

**Cause.** Nodes were kept for a requeue only after a loss or a failure. A completion could now become a loss too, and I had seen that and let it pass as rare.

**Fix.** A completed script's nodes are kept until its other shares have ended, as a failed one's are.

**Tests.** `TestACompletedScriptKeepsItsNodesWhileItMayHaveLostOne`.

**Cost.** One more write for each share of a script with several. Beside a silent node, the others idle until that is settled.
