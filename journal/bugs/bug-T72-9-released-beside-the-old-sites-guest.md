# T72-9: a workflow that was released by its id ran beside the old site's guest

**Found by** a model tester. [The first fix](bug-T72-4-to-T72-10-restores-and-growth.md) only kept such workflows out of `release --restored`.

**How it showed.** A home was restored into an empty folder, and its host added the new card under another name. The host then ran both sites' attempts of one workflow.

**Cause.** Only the host sees both, and it took them for two partners.

**Fix.** A host keeps the name that a card gives its site. While an earlier partner of that name is silent and has a guest running on a cluster, the later one's link to it is fenced, as after the host's own restore. The home already keeps its older workflows from starting then.

**Not chosen.** A card could name the authority that it replaces. That is exact, but the new site would have to keep the old fingerprint in every credential. Matching job ids would mistake two young sites for one.

**Test.** `TestASiteThatComesAsANewPartnerIsFencedWhileItsOldGuestsRun`. The tester's script passes when it is changed to release by id.

**Cost.** Two different partners with one site name can delay each other: if the later one's link opens while the earlier is away, its waiting workflows wait for that one's return or its guests' end. A restored site that is given a new name is not recognised.
