# Demoting a dead replica

This is a design with a model, `model/members.pml`. The program does not have it yet.

## The problem

A replica that starts must [hear from every other](lost-and-old-disks.md), since its disk may be old. So with one machine of three dead, a clean reboot of a second stops the site until an admin gives `--trust-disk`.

The idea is to commit the dead replica's demotion. Every later commit is then on both survivors, so one's report is all that the other needs.

## That is false as it stands

In etcd's library a change of members takes effect when a replica *applies* it, which is after it has learnt of the commit. Call the survivors A and B, and the demoted replica C, which was only cut off.

1. B leads, and commits C's demotion with A's acknowledgement. A has not heard of the commit.
2. A campaigns by the old members, and wins with C's vote. It commits an entry with C's acknowledgement. B knows nothing of that term.
3. A restarts with an old disk. B reports that C is demoted, so A joins without asking C.

A and B then elect a second leader in the same term, and the entry is lost.

## Options

| Option | Verdict |
| --- | --- |
| Excuse C once its demotion is committed | The loss above |
| The same, and C never campaigns with its own demotion in its log | This was our first repair, since by hand we had found only the case in which C wins. The model found the one above. It is in the commit "Model demotion in one step, which can elect two leaders in a term" |
| Drop C's votes and acknowledgements from the moment that the demotion is appended | Not modelled. It changes the library's counting from outside, and a demotion that never commits would still stop A and C from going on together |
| **Demote through a joint configuration, and excuse C only once the entry that leaves it is committed** | Chosen. The library has joint changes already |

The second entry is appended only after the first has been committed, and entries carry the commit index. So whoever holds the second has applied the first, and no longer counts on C. Once the second is committed, that is both A and B.

## The rule for recovery

Take the best log among one's own and those reported. Do without C only if that log has left the joint configuration, some reporter knows that to be committed, and **no change follows it, committed or not.**
A promotion that B holds as uncommitted may have been committed by A, which has since forgotten. So a report must carry both the applied members and the latest.

## What the model says

It has three terms, logs of three or four entries, and one restart with any older prefix of the log. There is no violation in 4.5 million states around a demotion, or in 0.5 million around a promotion. Each of four mistakes is caught.

It leaves out groups of five, snapshots, two bad disks, and an old disk with entries that were since replaced.

## What it costs

While C is demoted, the group needs both A and B, even if C is back. Its promotion needs both too. Today a group whose C was cut off and has returned survives the loss of A at once. With demotion it does so only after C has caught up and been promoted.
So a demotion should wait for a silence of some seconds, and a promotion for nothing but the catching up.
