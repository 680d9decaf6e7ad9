# A step that is ready before it is called

## The problem

With the script started, 224 real agents on 32 cores needed another 0.9 s to run one rank each. [The table](where-the-time-goes.md) showed the cores 90% busy, so we asked `perf` what each node did
between the start of `srun` and its last rank. These are ms of CPU for a node, with 72 agents on four cores of a busy host.

| process | before | after | what it was |
| --- | --- | --- | --- |
| supervisor | about 16 | 4.5 | Starting the program, and its threads. Then tables that the libraries build at their first use |
| listener | about 8 | 2.1 | A TLS handshake, a collection, and more threads |
| `srun`, shared among the nodes | 1.4 | 0.8 | Two handshakes with each forwarder |

They are good to about a third, since the host took 15 to 20% of the cores.

## What we changed

| change | what it gains by itself |
| --- | --- |
| A listener starts one supervisor when it opens, and both have two threads. A forwarder keeps the survey's connections. A forwarded call is one request, and the common part of a launch crosses to a forwarder once | From the script to the last of 72 ranks, 596–740 ms became 314–398. To the first rank, 361–430 became 107–169. We timed these together |
| The waiting supervisor builds the codecs' tables, catches its signals and asks its watchdog a first question. One task is started on the main thread | In the profile, the tables were 0.75 ms a node, and the probes of the kernel 0.3. The host's noise hid it in the totals |
| A forwarder forwards to itself | It halves `srun`'s handshakes, from twice the root of the nodes. Its CPU in `connect` fell from 45 ms to 23 |
| The survey is repeated only for a new roster | 2 ms a node, just at T. From the script to the half of 66 ranks, 139–215 ms became 94–152 |

The last was a surprise. We had taken the survey to be over by T, and it was. But any news for the script changed the layout's stamp, and so began another, and the other pieces' places come just as the script starts.

We first left a session's small writes as they were, since they took only 4 ms for 66 nodes on loopback. On separate machines they kept the script's machine over half busy, so they now go together.

The promise that no task starts until every node has been reached still holds: the tasks themselves go in a second, short message.

## What it costs

Each node of a job other than the script's has an idle supervisor until the first step, even if the job never has one. That is a start of the program, and about 3 MB of its own. With that, a node of a running step has 13 MB below its agent, where it had 21.
A forwarder keeps about the root of the job's nodes in connections, for two minutes at most. A watchdog must not take that supervisor for a step when it asks whether tasks were lost, so a supervisor renames itself once it has its tasks.

A model tester found two more costs. A SIGTERM to the waiting supervisor was kept, and stopped the step that came later. It now catches that signal only once it has tasks, which `TestAFirstStepHasTheSupervisorThatWaits…` shows.
And the new `srun` fails on a node whose agent is 69cfa40e (T80-2). That program was never released, and those that were have another format, so we added no code for it.

## What we did not build

| option | why not |
| --- | --- |
| Another spare after each step | It would be started just as most jobs end, and slow that. |
| The script's watchdog keeps the connections to the forwarders too, and `srun` borrows them | It would save two round trips and the handshakes. But every byte of a step's first second would pass through the process that must enforce its limit. |
| A third level of forwarders | At 6,000 nodes two levels have 77 calls each. |
| A key exchange without ML-KEM | It is a third of a handshake, and would weaken it. |
