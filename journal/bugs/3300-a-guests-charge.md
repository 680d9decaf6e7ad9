# A guest's charge differed between its sites

The explorer compares the ledgers with the jobs' charges, and found two causes. Both are fixed.

- **Too little** (seed 2199023256198: 533 of 1,956 node-seconds). A host entered a guest only once every attempt was forgotten, and one that lost a machine for good never is.
  Such a guest is now entered when it finishes, and a late word is a correction. Its row says so, or a guest that had expired meanwhile would be billed again.
- **Too much** (seed 15393162788884: 108.0 for 104.8). We suspected a stage-in that only the host counted. In fact the host counted it twice: a repeated report came after the guest
  had closed, and the host's parent took the archived guest for a workflow of its own.
