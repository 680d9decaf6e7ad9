# An idle agent's memory and time

## The problem

In a cluster of 100,000, an agent in its own process had 33 to 39 MB resident and used 0.09 to 0.11% of a core. The targets are 30 MB and 0.1%. A relay had 46 MB.

## What the pages were

| Pages | MB | Cause | Now |
| --- | --- | --- | --- |
| the program's code and tables | 22 | 230 packages' initialisers touch the file all over, and the kernel maps 64 kB or more around each touch | 16. They are unmapped once the site file is read |
| a place for each of 100,000 nodes and agents | up to 8 | kept so that numbers still indexed them. We had assumed that they were never touched, but Go clears memory that it reuses | none |
| the TOML parser's nodes for the roster | 7, for minutes | the library keeps its parser in a pool, which survives one collection | none. There are two collections |
| garbage | up to 7 | the 8 MB that keep the collector from running often, and those places, both counted as live | about 1 |

On one machine, with a site file of 100,000 and one whole block running, these are the MB that were not the program's:

| Version | An agent | A relay |
| --- | --- | --- |
| before | 15 | 28 |
| without the places and the 8 MB | 15 | 14 |
| and with two collections | 6 | 13 |

The second row's agent still had the parser. We had blamed the site itself, until a heap profile showed it.

A program for agents alone would map less, with no system call. It was not built: it needs the watchdog, `srun` and the steps too, which all start the agent's own program, and every site would have to run a second binary.
Unmapping frees nothing by itself. The pages stay in the page cache, where they were shared and could be evicted all along, but are no longer the agent's.

## Time

An idle agent's cost is its wake-ups. It woke for each beat, and also each second, in case the machine had slept past a deadline. One without work has no such deadline, and now sleeps until the next beat.

| Two agents in a small cluster with relays, for 40 s | % of a core | Wake-ups a second |
| --- | --- | --- |
| before | 0.041, 0.041 | 13 |
| asleep between beats | 0.031, 0.034 | 10 |
| and with one thread | 0.029, 0.029 | 8 |

One thread was not kept: the agent's loop would wait behind each `fork`, just at T. An agent of a cluster without relays answers 2.5 probes a second, and uses 0.11%.
