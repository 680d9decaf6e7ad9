# A constraint's brackets, and some partitions of a list, were dropped

**Found by** a tester, which is a model, on real processes.

**How it showed.** `-C 'intel&[rack1|rack2]'` ran on nodes without `intel`. `-p amd,corvid` waited for corvid while `amd` nodes were idle.

**Cause.** Square brackets were deleted before parsing, which is harmless only at the start. A list of partitions was taken either as clusters or as kinds of node, and
clusters won. An unknown name, or `batch` after a known one, was also passed over without a word.

**Fix.** Brackets group, to any depth. Each name of a list is read by itself, and one that stands for nothing is named in a warning.

**Tests.** `TestBracketsGroupAConstraint` and `TestNoPartitionOfAListIsDroppedInSilence`.

**Cost.** A list that mixes clusters with other names asks every cluster for its nodes.
