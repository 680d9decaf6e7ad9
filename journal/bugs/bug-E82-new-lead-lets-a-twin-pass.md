# E82: a job passed a higher twin while a new lead spread

**Found** by a model that read the journal, and shown in the simulator.

**Cause.** A new lead reaches the queue 1,024 jobs at a time, in order of age and not of rank. A pass in between saw the lower job as the shorter.

**Fix.** No job starts until all have it. Snapshots read an entry's length on other goroutines, so it cannot change for all at once.

**Cost.** Starts pause for about 10 ms for each 1,024 queued jobs, whenever a learned lead changes. Promised starts do not.

**Test:** `TestNoJobPassesAHigherTwinWhileANewLeadSpreads`.
