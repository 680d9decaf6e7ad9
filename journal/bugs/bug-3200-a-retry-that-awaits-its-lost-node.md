# A retry that awaits its lost node is passed by a promised workflow

**Found** by a second reader, a model, in a scenario. It is open.

**How it shows.** A booking has all eight nodes of a cluster, and a lower workflow is promised its end. One node fails for 5 s. The lower workflow moves at once
onto the others, and outlasts the booked time, so the booking fails. A plain workflow of priority 1 is passed alike, and waits. With a node to spare, both go first.

**Likely cause,** by reading: an entry may count on absent nodes, or on lower holds giving way, but no plan allows it both.

**Test:** `TestARetryThatAwaitsItsLostNodeKeepsTheOthers`.
