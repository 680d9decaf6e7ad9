# A cluster stopped surveying once it had told only of guests

**Found by** a second reader, which is a model, from the code. Surveys that await an answer and partner sites were written side by side.

**Cause.** A cluster sends its next survey only when the parent has read the last. A host takes its guests' parts out, and the parent dropped a survey with no parts unanswered.
So no joint start on that cluster changed again until a new session, a guest's or its own site's, and lower jobs took their room. The explorer missed it: its jobs are so short that nudges start them all.

**Fix.** The parent answers every survey that has a number.

**Test.** `TestAClusterGoesOnSurveyingAfterItHasToldOnlyOfGuests`.
