# Bugs T72-4 to T72-10: the manual's restore and growth, with Slurm and partners

**Found by** a model tester, which followed the manual's procedures on the previous release.

| Id | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| T72-4 | Adding replicas to a bridge killed its running workflows | A pilot asked to be passed on only if an address was out of reach. A follower that hung up counted as reached | It also asks after any round with no orders | `TestAPilotReachesALeaderThatItsTicketLacks` |
| T72-5 | After the parent grew, `partner card` wrote the old addresses | It made no call, so its client had not heard | It asks the parent first, and warns if there is no answer in 5 s | `TestACardHasReplicasThatAreNewerThanItsWritersCredential` |
| T72-6 | Removing nodes for a moment failed a partner's queued workflow | A host checked each part's fit again in every session | A guest that no longer fits as it was taken waits | `TestAQueuedGuestOutlastsTheRemovalOfNodesThatItNeeds` |
| T72-7 | A completed job ran again after a whole restore | The agents' folders were moved aside unless a script was alive, with the ends that they had yet to report | Agents always keep them, as on separate machines | `TestARestoreKeepsWhatAgentsKnowOfEndsSinceTheBackup` |
| T72-8 | The restore's first step cut checkpoints short | `tutti down` stopped scripts as for a lost node, in 5 s | It gives each its job's grace, and the agent reports the end as before | `TestDownGivesScriptsTheirGraceAndTheyRunAgain` |
| T72-9 | A site that was restored into an empty folder ran a job at a partner beside its old attempt | A partner shows a new authority none of the old one's guests | Such a workflow is left out of `release --restored`, with the reason | `TestANewSiteSetsApartAWorkflowThatMayBeRunningAtAPartner` |
| T72-10 | `release --restored` timed out while a partnership was paused | One job that could not be described failed the whole answer | That job is described as unknown, with the command that resumes the partnership | `TestAReleaseIsAnsweredWhileAPartnershipIsPaused` |

**Wrong guess.** For T72-9 we first had the new site wait 13 minutes for partners' clusters, in the commit "Have a new site wait a fence for partners' clusters". The tester's script passed. But the partner's own scheduler goes on renewing the old guest's fence, so only its lease ends it, and that can last as long as its limit.
A release by id still starts the second attempt, on the word of the person who gives it.

**Still open, of T72-5.** A partner that alone can dial is cut off from a new replica until it has the new card. The replicas' own addresses may not be those by which it reaches them, so telling it those is no fix. Followers would have to pass its connection on, which we had no time to build.

**Cost.** `tutti down` takes as long as the slowest script needs of its grace. A service that others need runs for most of its grace.
