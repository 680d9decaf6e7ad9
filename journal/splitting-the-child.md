# Splitting the child

## The problem

`Child` had 35 fields and 155 methods in 36 small files, and `pass` embedded all of it. Three functions each planned the queue. A hold
had four flags. Joint starts, silent machines and a new pass were all about to change it at once.

## Options

**Three types in one package.** The least work, but nothing would stop the next change from reaching across again.

**A package for the planner, and types for the link and the book.** Chosen. The planner's host has seven calls, and the compiler keeps
sessions, agents and clients out of it. The link and the book share rows and timers with the child, so a package each would have meant
exporting most of them.

The doubt was where holds belong. Choosing lots, spares, shortfalls and displacement are counting, and went to the planner. Saving, phases
and lapses are protocol, and stayed in the book. They share one row.

Of the four flags' 16 states, six can be reached. They are now phases. Stored flags are converted as they are loaded.

## How we know that nothing changed

Records were byte for byte those of 37c61f1 on three Harrowgate traces: two plain hours; one hour with 30 accounts, 3% admin priority and
100 node failures; and two compressed minutes with ten process faults. So were the events of 150 explorer seeds. It held at the first try.
What made that likely was keeping the order in which timers are set, since ties fire in that order.
