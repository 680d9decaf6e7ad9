# A site's loopback ports

## The problem

`tutti up` sometimes failed on a busy machine with "address already in use". The first guess was the kernel's ephemeral range, but the
ports, 10240 to 19999, lie below its default. The range was only assumed, though, and hosts that are tuned for many connections widen it.

The other program was Tutti. A new site takes one of 305 blocks, whose ports are all free. A stopped site holds no socket, so its
block looked free, and so did that of one which was just resuming. Twelve loops each made 15 sites, and stopped and resumed each twice:

| | Sites given a block that another had | Failed `up`s of 540 |
| --- | --- | --- |
| before | 37 of 180 | 1 |
| with claims | 0 of 180 | 0 |

Two sites that share a block can never run together, so the first figure is the one that matters.

## Options

| Option | Verdict |
| --- | --- |
| Move to other ports when one is taken | Every credential that has been issued lists the old ones. A clash of a few seconds would shut all users out |
| Keep a process that holds a stopped site's ports | `down` would not stop everything, and a reboot undoes it |
| One list for the machine, in `/var/tmp` | Users cannot read each other's folders, so they could not tell a stale entry, and anyone could fill it |
| A link for each block in the user's cache (chosen) | It is checked against the site's own credential, so nothing need clean it up. It does not cover other users' sites |

What is left gets a message that names the port and the two ways out.
