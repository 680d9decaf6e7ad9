# Four ways in which a start or an order can still be lost

The first two cannot be fixed. The other two could, and have been since: see the end of each one's file.

**[A lost order](bugs/bug-032-overtaken-after-a-lost-order.md).** When the later job is due, an order that is on its way looks the same as one that is lost. To keep the order of starts in the second case, the later job must wait in both.
Its reserved start is now and it delays nobody, so promise 4 says that it starts. It is backfill, and the earlier job keeps its nodes and its rank.

**[An outage at a booked start](bugs/bug-039-promises-that-could-be-kept.md).** To the parent, a cluster whose schedulers are all away looks the same whether its nodes are sound or have lost power with them.
Starting the others regardless would start them alone in the second case. Waiting would start a booking late. Giving go sooner only moves the seconds in which an outage does this. So it starts on none, as promise 1 allows.

**[Many large scripts with one start](bugs/bug-1540-large-scripts-let-in-together.md).** No fixed lead is enough for every link, but a learned one would be: the time that scripts of that size lately took to arrive.
Sending each script ahead to the busy nodes that it is likely to get would idle nothing. Neither is built.

**[A replica that restarts while another is down](bugs/bug-044-leader-without-users.md).** In a group of three no fix is possible. A write may be on just the replica that is down and on this one's real disk.
If this one has come back with an older disk, the two that are up look just as if that write had never been made, so serving would break promise 3. In a group of five, three others have every committed write between them.
It could go on there if votes and acknowledgements named the run of the replica that gave them. That is a change to Raft itself, and is not built.
