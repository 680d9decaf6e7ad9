# T26-4: two bad nodes, or `--exclude`, turn shunning off (open, part of E18)

**Found by** a model tester.

**How it showed.** 76 of an array's 80 tasks failed. Before 2c09d699, 12 did, or 6 with one of the two nodes excluded.

**Cause.** That commit mended T22-1. `followStrain` takes a second machine's streak for bad inputs, and `taskOf` shuns nothing for a job with its own exclusions.

**Not fixed,** and no mend was built. To drop either condition can leave a job with no node, which is T22-1 again. A fix must bound shunning by the nodes that suit the job and can come free.

**Test.** `TestKnownTwoBadNodesFailAWholeArray`, an expected failure for each form.
