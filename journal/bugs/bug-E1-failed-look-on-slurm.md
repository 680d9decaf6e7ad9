# E1: on Slurm, a look that failed counted as no receipt

**Found by** a model, in reading [the search for a receipt](../searching-for-a-receipt.md), which had mended this only on Tutti's own nodes.

**Cause.** The bridge's machine answered with a receipt or with nothing. So a folder that it could not read, or did not mount, had a completed workflow run again.

**Fix.** The same rule as there. The bridge saves the identity of the script's folder, and takes there to be no receipt only if it has read that folder, or lacks one that is on the node's own disk.
It tries any other look four times in 30 s. The piece then counts as one that left no word, which holds its workflow unless a partner is known to have fallen short.

**A wrong guess.** At first a folder of which the pilot had never told counted as the node's own. A second reader saw that a short script could then still run twice.

**Test.** `TestAPieceRunsAgainOnlyIfALookHasRuledItsReceiptOut`, which replaces the expected failure. It was not tried on a real network file system.

**Cost.** Where the bridge's machine cannot read a user's shared folder, as an Operator's cannot, each loss of a piece's first node takes 30 s longer, and may need a release. The bridge does not look again once the workflow is held.
