# Bug Q43: saved addresses locked users out, and an ended partnership fired an alert

**Found by** a model tester.

**Saved addresses.** A site grew, moved its first replica, and was restored to its old addresses. The file beside a credential had replaced the credential's own addresses, so its user could reach nothing.
A client that cannot find a scheduler now tries the credential's addresses too. It also takes the addresses in a directory from a later restore, though their placement is earlier or they are fewer.
`TestACredentialWorksOnceARestoreHasUndoneTheMovesThatItsUserHeardOf` fails without that. The first command after such a restore takes about 2 s longer.

**The alert.** The parent reported a link to every cluster that a partner had ever offered, so `TuttiClusterIsCutOff` fired for ever after `tutti partner end`. It now leaves out those whose partnership or offer has ended.
Our first try used `Withdrawn`, which needs the partner's word in the present session, and an ended partnership has no session. `TestAnEndedPartnershipHasNoLinkToReport` shows it.

**A restore's holds had no event or notice.** The restore writes them while no scheduler runs. It now marks each ticket, and the first leader publishes the hold and clears the mark in one batch.
`TestARestoresHoldsAreEventsOnce` shows it. That costs one more write of each held job's row.
