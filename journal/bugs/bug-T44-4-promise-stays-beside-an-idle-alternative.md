# T44-4: a promised workflow with a stage-in stays beside an idle alternative (open)

**Found by.** A model tester, in the fix for T40-4. We kept that fix, since the bug that it closed was worse.

**How it showed.** A workflow was promised a start three hours off, and its other choice then came free. It used to change within 30 s, and now stays. A hold and release just then chose the busy cluster again.

**Cause.** That fix forbids leaving any cluster with a `prepare` command, since the parent cannot tell whether it has begun.

**Left to try.** Allowing the change while T is further off than the longest lead that the part can have.

**Test.** `TestKnownAPromisedJobWithADistantStageInStaysBesideAnIdleAlternative` is expected to fail.
