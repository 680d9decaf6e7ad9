# T23-2: clusters that disagreed under a cap lost 10 s for each workflow

**Found by.** A model tester, who tried our fixes of caps and singletons. It came with them.

**How it showed.** Six workflows of 1 s took a minute.

**Cause.** Each promise ended the order by age.

**Fix.** That order lasts 10 minutes at least, and the wait for it is 5 s.

**Test.** `TestClustersThatDisagreeUnderACapLoseTimeOnlyOnce`.
