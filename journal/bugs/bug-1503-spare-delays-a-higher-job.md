# A lower workflow's spare node delayed a higher job by hours

**Found by** a tester, which is a model, on real processes. The last release has it too.

**How it showed.** A job and a later workflow fitted side by side, with no node over. The workflow's spare, which is kept for 7 s at T, then cut the job's room in two. It waited four hours on an idle cluster.

**Cause.** A quote keeps a hold clear of higher jobs' reserved starts. The spare was laid down afterwards, with no such look.

**Fix.** A hold has no spare if the node is free, but was reserved at the part's rank when it was quoted. That is saved with its claim.

**Turned down.** To have spares give way to any higher job in each pass. A hold ranks before its owner's jobs once it is placed, and ranks drift, so spares would come and go with every pass.

**Test.** `TestAHoldsSpareDelaysNoHigherJob`, which also changes the leader.

**Cost.** An optional field, and a copy of the plan for each quote of 8 nodes or more. Such a hold does not get its spare back if the higher job leaves, though any free node still replaces a failed one.
