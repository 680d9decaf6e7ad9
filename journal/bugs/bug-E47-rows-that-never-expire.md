# Bug E47: a workflow that awaited a restored cluster never expired

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** It had finished while a machine was silent. That machine's cluster was then restored, and the workflow outlasted `keep` for good.

**Cause.** The cluster had lost the attempt, so it never sent the last report that the parent waited for.

**Fix.** The parent asks a restored cluster about each such attempt as a session opens.

**No bug.** The records of keys stay, since a repeat may come at any time. A job stays while a silent machine may correct its charge, as the manual says. Neither loses anything or gives a wrong answer.

**Test.** `TestAWorkflowExpiresOnceARestoredClusterHasForgottenItsSilentPiece`.
