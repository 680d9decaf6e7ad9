# The audit excused what the manual promises

**Found by** a model that listed the promises, and the places where the documents disagree.

| The manual promises | The audit allowed | Now |
| --- | --- | --- |
| Losing one scheduler process costs no start | A missed start or booking near the loss of a leader | No excuse |
| An outage costs a start only if it lasts until T, or for 25 s | Any outage in the 7 s before T | One that reaches the arming, 2 s before T |
| A start is lost only if its nodes cannot be replaced | Any silence of any agent since the promise | One near T, or of 10 s |
| A workflow that has run for two minutes outlasts an outage | Its loss in the first three | Two |
| Absent nodes are expected for 12 minutes | 10 | 12 |

**What we expected.** That the explorer would now fail, and show where the system was weaker than the manual. It did not: 1,500 seeds from each of 1, 3,968 and 8,192 passed under the new rules.
So the system kept these promises, and nothing had been checking that.

**Left.** A failed node still excuses a start without a count of whether its hold could have been filled. That needs the plan's spares, which a record does not have.

**Tests.** New cases of `TestAppointments` and `TestOnlyADelayThatIsCertainIsBlamed`. Two old cases demanded the old excuses, and now demand the blame.

**Settled.** A failed node excuses a start only if too few were left. See [the specification](../specifying-the-plan.md#the-audit).
