# A job whose order is lost starts after a later one

**Found by** models, in the audit of runs with outages and starved leaders.

**How it showed.** An outage of over 4 s, or a lost leader, cost some jobs their starts. Later jobs of the same owner, or lower ones, had started before they ran.

**Cause.** A pass starts several jobs at once, on different nodes. An order is good for 4 s. If one reaches its agent and another does not, the second job is requeued and starts later.

**What we tried.** We looked for a lower job taking the lost job's nodes, which would be a fault of the plan. `TestJobsThatLoseTheirStartsInAnOutageKeepTheirNodes` kills, pauses or isolates a whole
cluster's replicas for 6 s at each millisecond around a pass. In none of its 24 cases does a lower job have those nodes. It needed no fix.

**Why the rest stays.** Two messages to two machines cannot be made to arrive together. To keep the order of starts, a scheduler would have to hear each start confirmed before it ordered
the next. One silent agent would then stop the whole cluster for 4 s at a time, though the later job delays nobody.

**Test.** `TestKnownAJobWhoseOrderIsLostStartsAfterALaterOne` is expected to fail.
