# Bounding the work and memory of callers

## The problem

Each earlier bound covered one call, and the next call escaped it: [plans](bugs/bug-Q44-plans-unseat-leaders.md) had a goroutine each, and [streams](bugs/bug-Q46-stalled-followers-fill-the-memory.md) had no deadline.
The lanes count calls, but 128 reports that all compute still leave the loop one turn in 128 on a thread.

## What every call now passes through

| Place | Bound |
| --- | --- |
| the handler's first line | Every write has a deadline. A flush lifts it, so a stream may be idle. |
| an interceptor around every method | Each message of 16 KiB or more counts against its user until it has been written. |
| the codec | Decoding or encoding 128 KiB or more takes a worker. |
| the building of a report, a listing or a page of events, and each reply from the archive | It takes a worker. |

There are half as many workers as threads. One user may have half of them, and a free one goes to whoever has the fewest. A question that has waited 2 s for one is refused, and one whose asker has gone leaves the line.

## Options

| Option | Verdict |
| --- | --- |
| Put all of a scheduler's `Background` in the pool | Not built. It also carries writes to the disk, calls to Slurm, and the empty steps between a long change's slices. Those must not wait behind users' reports. |
| Charge background work to whichever call was being served when it began | Not built. A sweep that one call begins is everybody's, and could not be dropped with that call. |
| A pool in the gateway, which each call carries to the scheduler | Chosen. The simulator needs none. |
| Refuse a change's answer when there is no room | Wrong, since the change has been made. `Change` pays for its ids in advance. Any other is charged regardless, and its user's next change is refused. |

## What is left

A scheduler can still start background work of its own for a call without asking for a worker, as a listing does to sort its jobs. The lanes bound those.
Work that has begun runs to its end, which takes a second or two at most. So a small report can wait that long if several users keep all the workers busy.
