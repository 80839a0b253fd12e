# Lending spares

## The problem

The head of the queue took a large job's spares after ten minutes, for good. In the leader's simulation, a job on 100 workers
then went to 99, 98 and 96 in three crashes, with other bits each time. A pinned one was still paused after an hour.

## The design

An attempt notes its *lenders*. A loan is not of particular workers: any borrower's will do.

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| Who has borrowed? | Whoever leaves a large job short of spares as it starts, or went past it in the queue | Noting only the taking of a held spare leaks. A machine that returns from a crash is distrusted for a while, is no spare, and would go to the queue for good |
| How many are never lent? | A quarter, rounded down | With none, every recovery waits for a borrower's save. With all, a job that needs them waits for weeks |
| Who is stopped to refill that reserve? | Only small jobs | Stopping 500 workers for one idle machine does not pay. Any size is stopped if the layout is at stake |
| A borrower that cannot save | Is ended after 10 s | It repeats its steps with the same bits, while thousands of machines would wait |
| May a job grow onto another's spares? | No | It would have to stop altogether to give one worker back |

The other choices were reasoned about, and not built. A job that has lost a machine may still take any spare without owing it.

`lending_test.cpp` has 100 ranks, 4 spares, 200 waiting jobs, and 15 crashes 10 s apart, with up to three machines down at once.
Each crash costs one attempt, and the layout stays, pinned or not.

## A long queue

Each waiting job was fitted to the whole cluster whenever any worker came or went, and its reason was made anew each second from a
pass over all workers. Now one that cannot start anyway is passed over for 2 ms for each worker, times its place. The jobs that
must make way are found by halves, since only a fitting that succeeds is dear.

## The interval between saves

Its floor of 40 times a save's cost asked for 920 s where a save costs 23 s and a failure comes every 432 s. Young's interval is
141 s. A model of that case gave 51% goodput with the floor and 66% without; that was not measured on machines. So saves may now take
over 2.5% of the time where failures are frequent.

Attempts that short never gathered the eight timings that lift the limit on doubling. The leader now passes the timings on. One
figure for the cost would not do, since a single save that met an outage would then be trusted. The first save after a failure
still comes early, because the estimate of the failure rate lags a burst.

## Rules that left the manual

A job on 32 workers or more holds back one spare from the queue for every 25 workers that it computes on, and `status`
shows them. They are the quickest idle workers that have the memory for a pencil, beside all that runs on their machines.
Any job may use them to replace a machine, and no other may grow onto them.

Spares are *lent* to the head of the queue once it has waited for ten minutes. A quarter of them, rounded down, are the
*reserve*, which is never lent, nor is its memory. No other job takes it to replace a machine that is merely slow.
A job *borrows* from a large one if it leaves that short of spares as it starts, or went
past it in the queue.

| When the large job | Its borrowers |
| --- | --- |
| Uses its reserve, or has a worker that is slow, drained or being stopped | Save and queue again, the smallest first, until the reserve is whole and each such worker has a spare, with no slow one if that can be had. Those with more workers than it has spares go on |
| Loses more machines than are idle | Save and queue again, whatever their size, if that lets it keep its layout. One that has not saved after 10 s is stopped, and repeats its unsaved steps later |

If a pencil's state is over 20 MB, the best spares keep a solver ready, with its tables built and its memory taken. For
a job that holds back no spare, one free worker does so until another job needs it.
