# Revoking a credential

## The problem

A stolen credential worked until it expired, and a process's never does. The only cure was a new site.

## What is revoked

Whoever revokes a credential often no longer has it, and the authority keeps no record of what it has issued. So serial
numbers would not do. Certificates are valid from 1970, so they do not say when they were issued either. A revocation
therefore names a holder and a generation. A new certificate carries its holder's latest, and one from the first version
counts as zero.

A plain count had a hole, which we found while writing the restore. With the authority's list lost, a second restore would
count to the same generation as the first, and fence nothing. The wall clock is now a floor under the count.

## Where it is kept

| Option | Against it |
| --- | --- |
| A row in each scheduler | Only leaders act on rows, and agents have none. A revoked leader would have to commit its own revocation, and a new cluster would start with none |
| An X.509 revocation list | It goes by serial number, and Go signs one only for an authority with a key usage that existing ones lack |
| One signed list with a version | An authority with an old copy could sign a later version that forgets an entry |
| Entries that are signed one by one, and merged by their highest generation | Each process has a file to keep |

Only the last was built. Any process may pass an entry on, so the transport sends all that it knows as the first frame of
each connection. A replica cannot recover until it has heard from its peers, so one with an empty disk has the list before
it can lead. It could still relay a call sooner, so the relay passes on the caller's generation and the leader checks again.
Agents are sent only their own cluster's replicas, or a long list would be sent thousands of times at each reconnection.

Revoking took 50 to 105 ms on Harrowgate with 40,000 jobs queued, for two rounds with all 15 replicas.

## An empty name

Reading the gateway showed that it checked the relayed caller even when there was none, and that `tutti revoke ""` signed an
entry for just that empty identity. We tried it: every request was refused from then on, also after a restart, and entries
cannot be taken back. An unset shell variable was enough. The authority now refuses the empty identity, and the gateway
checks only a caller that is there.
