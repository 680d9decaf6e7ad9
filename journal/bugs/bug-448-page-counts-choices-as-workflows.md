# The page's header counted a job with a range or a list as a workflow

**Found by** a tester, which is a model, in Chromium.

**Cause.** The header showed the parent's own counts, which cover all the jobs that it keeps. [An earlier fix](bug-094-the-live-page.md) had mended only the rows and boxes.

**Fix.** It counts the listed jobs that have several pieces, and shows no counts while that listing is not current.

**Test.** `TestPageCountsOnlyWorkflowsInItsHeader`.
