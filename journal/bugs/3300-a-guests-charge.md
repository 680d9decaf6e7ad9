# A guest's charge differs between its sites

A host enters a guest in its ledger only once every attempt is forgotten, and one that lost a machine for good never is. In explorer seed 2199023256198 the ledgers have 533 of 1,956
node-seconds. The cure is likely to enter it once it has finished, and correct it later, as the parent does for its own.

In seed 15393162788884, which has prologs and outlived nodes, the ledgers have 108.0 and the jobs 104.8. We suspect a stage-in that only the host counted, and have not traced it.
