# Knowing which processes are a site's, and when they are ready

## Stopping

`tutti down` runs long after `tutti up`, and must never signal a stranger that has reused an id. A pid file can go stale.
`flock` cannot, but does not say who holds it, so it would need a pid file beside it, and there is a moment between
taking the one and writing the other. We tried neither. Each process takes a POSIX record lock, whose holder the kernel
names. `down` opens a pidfd for that id, asks again, and then signals.

## Starting

The first version called a site ready when each leader's status had all nodes up and no warnings. Two tests failed. `up`
returned before an agent that it had restarted was even running. And a test restarted a replica, heard "ready", stopped
another, and waited for ever, because a restarted replica needs to hear from all the others.

The cause was the same: a leader takes a moment to notice that a process has gone, and can miss a quick restart
altogether. So each replica is now asked itself, at `/ready`. An operator needs that same answer between the steps of a
rolling restart.

Harrowgate's 24 processes are ready in 0.8-0.9 s. The federation's 259 took 7.4 s on a busy machine.
