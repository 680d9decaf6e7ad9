# Nodes awaited a user who had vanished in the queue

`check run --plan slices --seed 1` killed one `tutti alloc` 0.4 s before its workflow started. The job kept three nodes for 60 s, where the manual says 35.

Its script gave a user 60 s to come, and 30 s to come back. Both are now 30 s. The price is that an outage of over 30 s just at the start fails the job, as it would have a moment later.
A job whose user vanishes still waits for its turn first, since [no scheduler knows of the user](../interactive-jobs.md).
