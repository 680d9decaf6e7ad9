# One key makes one job on the whole site

This closes F97. Its first fix is in [the bug's entry](bugs/bug-F97-one-key-on-each-scheduler.md).

## The problem

Each scheduler keeps its own keys, and the client asked the others before it submitted. A model tester still made two jobs of one key in two ways. A bare call of the API asked nobody. And two tries both passed if each ran while all that the other had reached was silent.

We had argued that the second cannot be fixed, since a cluster must serve without the parent. That was wrong. It must serve *jobs* without the parent, and nearly all of those have a key that the command has just drawn. Only a key that the user chose can have a twin of which nobody knows, and refusing that is a right answer.

## Options

Two tries find each other only if the schedulers that they need overlap. No option was timed: they differ in which outages refuse a chosen key, and that was worked out, not measured.

| Who must answer for a chosen key | It is refused while | Verdict |
| --- | --- | --- |
| Nobody, as before | never | Two jobs |
| One owner, the parent | the parent is away | Not built. It is the least code, but one outage stops every script that chooses its keys. The keys of earlier formats lie on the clusters, so the search would have had to stay, and a restore of the parent would forget claims |
| One owner, by a hash of the key | any scheduler is away, for its share of keys | Not built. An unrelated cluster's outage fails a batch, which was bug T15-2, and a new cluster moves the keys |
| A majority | half of the schedulers are away | Not built. A replica that asks for a bare call may have a route only to the parent, and a site of 16 clusters would need nine answers |
| The parent and one cluster, or else every cluster | the parent and a cluster are both away, or all clusters are | Taken |

The last is a wheel: any two such sets share a scheduler, which `TestAnyTwoQuorumsOfAKeyShareAScheduler` checks for every set of up to four. The shared one has a note of where the first try was bound, and the search already needed that scheduler. So the change is one more round after the old search, and costs no call while all are up.

Our first draft repeated the brief search until it had a quorum. A test of rival tries then timed out on a starved host. Starvation may have been the only cause, but it showed us a flaw: a scheduler that has once been silent gets 200 ms, so a slow one would never count. The second round now waits as any call does.

**Drawn keys.** A first try with a drawn key asks nobody, so it leaves no note. The command used to leave one after a try with no answer, which is just when it may reach no scheduler. The key now ends in its scheduler's number, and every later try needs that one, and no other. The late note is gone.

**Bare calls.** The replica runs the Go client's own search, unless the request says `sought`. So a replica's credential may now recall a key at any scheduler. It learns a summary that every user may see, and can turn a try back or make it wait. Refusing a bare call until it says that it has looked was simpler, but breaks the manual's `curl`.

**Slurm clusters** keep no keys. A client's credential does not say which those are, so the first draft would have refused keyed workflows while any bridge of a site with no other clusters was down. Answers now list the schedulers that keep keys.

## What it costs

- A cluster that is cut off from the parent and from another cluster refuses chosen keys. It used to take them. So does the parent while all of its own clusters are away, even for a workflow on Slurm.
- A bare call with a key takes a round trip to the other schedulers, and 2 s more when one has just fallen silent.

## What is left

These follow from the rule, and none was shown.

- `sbatch`'s keys and those that earlier versions drew name no scheduler. An equal command still needs every scheduler to which it could lead.
- A job from before this change, or from a try that reached every cluster but not the parent, is missed if all that know of it are silent. For the second, the later try must be at a cluster that was added since.
- A restore forgets later keys with their jobs, as E7 says.

The tests are `TestBareCallsMakeOneJobOfAKey` and `TestTriesThatReachDifferentSchedulersMakeOneJobOfAKey`.
