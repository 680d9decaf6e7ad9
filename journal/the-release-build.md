# A static binary and a package

`packaging/release` is `go build` and `dpkg-deb`, and no packaging tool was tried. Two builds of one commit, one of them from
a fresh clone with an empty build cache, gave the same bytes: a 29 MB binary and an 11 MB package. The Arm build was made, but not run.

**The script names its Go.** The installed 1.26.8 has [13 reachable flaws](library-assumptions.md#known-flaws-in-what-we-build-with), and
the manual only advised a newer one. A `go` line in `go.mod` would stop `go build` wherever Go may not fetch another version, and a
`toolchain` line is ignored there. So the script sets `GOTOOLCHAIN`, to 1.27.3, which was the patched version that we could get.
`.ci/run` still tests with the installed Go, and runs only the demo on the release's. The whole suite was run once with it.

**Static has a cost.** Without cgo, Go reads accounts only from `/etc/passwd`, and a centre keeps its users in a directory
service. The agent would have found no owner for any script. This was seen by reading, since the demo runs as a local
account. The watchdog now asks `getent` and `id`.

**A unit's instance is the process's folder.** `tutti-replica@basalt-replica-1` repeats a word, but lets `StateDirectory`
hand exactly that folder to the account `tutti`. `/var/lib/tutti` stays root's, so that a replica cannot alter the files of
an agent on the same machine, which runs as root.

**An upgrade restarts nothing,** because a fleet-wide upgrade would restart all of a scheduler's replicas at once.

The package was installed with `dpkg -i`, ran the demo as `nobody`, and was purged. The deployment page's site was run on
loopback from the units' own command lines, with replicas as `tutti`.

`packaging/live` runs all three units in an emulated Debian 12, with systemd 252 and a real Slurm. A workflow ran as its owner on an agent and through the bridge. A script outlived
its agent and the replicas, was frozen through its control group after 12 minutes without them, and went on. One that exits with 0 on SIGTERM was requeued by a reboot. No unit needed a change.
The first try had three replicas for each scheduler, which the emulator could not keep in time on a busy machine. So the units have still not run on separate machines.
