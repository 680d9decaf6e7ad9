# Where the live page is served, and how it draws 40,000 jobs

## Who serves it

Every port of a site demands a client certificate, and a credential is a PEM file that a browser cannot use without
conversion and import. Serving the page from the replicas would have meant that, or a second way to log in. So `tutti web`
serves it on loopback and calls the public API as its user. The schedulers gained no code and no port. Only this was built.

Loopback on a login node is open to every user, so the page needs a secret of its own. A cookie was ruled out: browsers
send it to every port of the host, and so to other users' servers. The secret is the first part of the path, which also
defeats DNS rebinding and needs no script. It would show in `ps` if given to `xdg-open`, so that gets a private file instead.

## Who holds the queue

The server could search, sort and lay out, and send little. Or the browser could hold every row, and answer each key
without a round trip through SSH. I built only the second, and measured whether it was good enough. Harrowgate with 39,800
jobs, headless Chromium without a GPU, at 1440 by 900, on 32 cores shared with other work (load 32):

| | median (range), ms |
| --- | --- |
| from opening the page to a frame with every listing, 5 runs | 397 (357 to 413) |
| from a search to its frame, 11 searches | 49 (33 to 59) |
| sorting, by each of 8 columns | 46 (39 to 59) |
| a step sideways with 6 hours shown, 10 steps | 28 (23 to 30) |
| the same with 7 days shown | 57 (43 to 62) |

Over one 20 s stretch an open page took 235 kB/s (1.9 MB/s before gzip), and `tutti web` used 4% of a core. All 15 replicas
together used 25% of a core, against 20% in the next 20 s with the page closed. The traffic is the price of this choice.
Nothing larger was measured, and the browser's work grows with the queue.

Nothing polls by itself: a browser's request starts a call if the last has rested, and every tab reads the same answer. The
rest grows with the listing's length and not with the time that it took, since a failover would then leave a long gap.

## Old data

Each answer carries its age and the age at which it is overdue, and the browser greys it by its own clock. So a paused
`tutti web` or a dropped tunnel needs no detection. With a cluster's three replicas paused, it was marked after 6.3 s.

Two first tries were wrong. Maintenance windows had a call of their own whose failure went unshown, so they now share the
listing's. And the parent's listing had the clusters' 10 s timeout. But the client retries a refusal until its deadline, so
workflows looked current for that long after the parent had begun to refuse. It now has 3 s.

## Drawing

The plan counts nodes, so the page must invent rows. Jobs fill free rows from the bottom, cut into slices if need be.
Workflows hang from the top in one piece and push others aside, which keeps the thing that the page is about readable and
every area true. A test checks random plans for overlap and for each job's height.

- With smooth edges, reserved starts blurred into one pale field: a node of Basalt is 0.015 pixels. Boxes now snap to
  pixels, and neighbours differ in shade.
- A week of the plan came to 144,000 boxes, because slices breed slices, and a frame took
  315 ms. Nearly all are under a pixel, and hidden by their neighbours. Drawing only 500 such in a lane gave the 57 ms above,
  and still shows a lone job on an idle cluster, or a job that is searched for.
- A canvas in a grid cell would not shrink when an alert appeared, and hid the last lane. Only a screenshot showed that.

## Room for the reason

At 1,280 pixels the Reason column showed two letters. The queue shared its row with the chosen job, which left it 870 pixels, and the other eight
columns need about 815 for names of ordinary length. Cutting those short would only have moved the loss. So the job now sits beside the plan, which can
zoom, and the queue has the whole width. Names, users and pieces yield only when the reason is down to 240 pixels. Only this was built.

## Partners, reservations and finished jobs

- A partner tells nothing of its other jobs, so its lane is made from the parent's listing and the sizes in its terms. The schedulers gained no call.
- A reservation is drawn as what its own jobs leave of it, and then as what all jobs leave, since its idle nodes are lent. Maintenance already needed the second cut, and one function does both.
- No index has names, so a search by name reads every job of its period. It therefore waits for Enter, and goes back 30 days.
