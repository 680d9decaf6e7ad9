# Demoting a dead replica

This narrows E40. The model is `model/members.pml`, and the code is `members.go` and `awaited.go` in `consensus`.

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

A report carries the last members that its sender knows to be committed, and the last in its log. A replica waits for the voters of the newest committed members that it has heard of,
and for those of any later change, committed or not. If that leaves nobody, it waits for every replica of the site file, since its own disk may be from before the group grew.

## What building it showed

The model checks only safety, and takes a commit index to be saved. We found these by reading the library against it.

| Guess | What is wrong with it | What we do |
| --- | --- | --- |
| Whoever holds the second entry has applied the first | Not after a restart. The store saved no commit index, and applied rows are saved late | The commit of a change is saved in the same write as any later entry |
| The best reported log is the floor for votes | A demoted replica can have entries that its leader lost in a power cut. It cannot campaign, and nobody else reaches its log, so the group stays down for good | A replica that knows itself to be demoted sets no floor |
| A promotion needs only one step | The promoted replica can then hold the only copy of a committed entry without knowing that it may campaign | Promotion is joint too. So every change takes one path, and growth needs no other |
| The leader can still remove and add a follower in memory, to reset its progress | With two voters, it is alone for a moment, and commits by itself | It swaps the follower for one that has acknowledged nothing |
| An empty replica never votes | Of two voters, the other could then never be elected | It votes once every quorum has a replica that reports whole data |
| The leader's own hearing says who is dead | With one link down, that demotes a replica which the third still hears, and the leader's death then stops the group | Followers say whom they hear |

With joint promotion, the model no longer needs the rule about uncommitted changes: its switch `BUG_PROMOTION_MUST_BE_COMMITTED` found no violation, and is gone. The code keeps the rule, which we argue a group that grows to five needs.

## What the model says

It has three terms, logs of three or five entries, and one restart with any older prefix of the log. There is no violation in 4.5 million states around a demotion, or in 2.6 million around a promotion. Each of four mistakes is caught.

It leaves out groups of five, snapshots, two bad disks, and an old disk with entries that were since replaced. `members_test.go` plays those but for the two bad disks, and cuts each change short every 2 ms.

## What it costs

While C is demoted, the group needs both A and B, even if C is back. Its promotion needs both too. Before, a group whose C was cut off and had returned survived the loss of A at once.
Now C must first catch up and be promoted. In virtual time, with 100 jobs to fetch, that takes under 0.3 s. If A is lost within that time, or while C is still cut off, the group waits until A is started again, on any disk.
Nothing is lost, and no flag is needed. So the trade is a cut that ends while another machine is down, against a death followed by any restart.

| Silence before a demotion | Verdict |
| --- | --- |
| None, or only when a survivor is told to stop | Every election or stall would cost a vote, or else a crash is not covered |
| **5 s** | Chosen. It is well past an election and a restart of the process |
| A minute or more | Fewer cuts cost a vote, but a second fault is likeliest soon after the first |

On real processes, with one machine switched off and a second rebooted, `reboot-with-one-machine-dead-stops-the-site.py` had a workflow accepted every 2 s as before, and its slowest answer took 0.97 s. The site used to stay down.

The outside check's plan `demoted` made 65 faults beside 2,432 jobs and 37,713 calls, and no rule failed. Its first run found [a fault of the client's](adding-and-moving-replicas.md#what-we-got-wrong).

A replica that has learnt of its own demotion cannot campaign, even with `--trust-disk`. So if both other disks are lost while it is catching up, only a backup is left.

## What is left of E40

If B goes down before C has been demoted, B still waits for C. Suppose that it did not. In one world B's disk is sound. In another it is old, and B and C had elected C and committed a job while A was cut off.
A and B see the same in both, and must go on in the first and wait in the second. Only a disk that is trusted, or five replicas, can tell them apart.
