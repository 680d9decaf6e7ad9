# A job passed its owner's earlier twin while a prolog's lead grew

**Found by** the audit, once in 3,492 starts of a simulated Harrowgate with prologs.

**Cause.** A new lead reaches the queue 1,024 jobs at a time, and passes run in between. The earlier job was already planned for 891 s, and the later one still for 877 s, which fitted a gap.

| Option | Verdict |
| --- | --- |
| Start nothing until the whole queue has the new lead | A million jobs would stop all starts for 10 s |
| Take the latest jobs first when the lead grows, and the earliest when it shrinks | Chosen. It costs nothing |

**What stays.** In that time an earlier job may backfill past a later one that ranks higher and has its shape.

**Test.** `TestAJobIsNeverPlannedAsLongerThanItsLaterTwin`.
