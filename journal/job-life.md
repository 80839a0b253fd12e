# A job's goal, phase and ticket, and the leader's layers

## The problem

`state` was both the word that users see and an input to decisions, beside seven flags that many places wrote. A queued job
was shown as `paused` while a machine was away, which lost the fact that it was queued, so `was_queued` had to remember that.
Two bugs of the queue were exactly this. And 35 of the leader's 58 modules formed one cycle of includes.

## Goal and phase

| Option | For | Against |
| --- | --- | --- |
| A variant for the phase, each with its own fields | Nothing illegal can be written | Only `stop` and the date of the end belong to one phase. Every reader would need a visitor |
| Methods that change the record in place | Short calls | Each must also know whether anything changed, or the queue would store every waiting job each second |
| **A value, whose methods give the next value** | One function, `become`, compares, stores and keeps a final job final | A reason is copied in each round |

The first two were weighed and not built. The shown state is not a function of goal and phase alone: a live attempt is
`recovering` until its first row, and `paused` after three fruitless ones. So `Life` also has a `Trouble`, which only
`shown_state` acts on.

The plan had been to derive the pause of a finished job whose save is lost. But jobs that wait for it must go on waiting, which
is a decision, so it is a real change of phase.

One mistake: a job first counted as final once its goal was `cancel` and its phase `halted`. A paused job is halted already,
so it became final half way through `cancel`, with no date for its end. Fourteen tests caught that.

Three invariants could no longer fail, and went.

## The ticket

A review proposed one counter: a job takes a number when it is first passed, a grant yields to any lower number, and fair share
orders only jobs without one. It was not built, by this reasoning. One small job that fills a gap passes a heavy user's whole
backlog. All of that would then have numbers, and a newcomer would wait behind it, which is the end of fair share. If only the
head takes a number, a second large job waits for ever for those that passed it, which was a bug once.

Two things are needed, and one order cannot give both: who goes first, and who went past whom. So a `Ticket` has a number, the
date of asking and the date when it was overtaken, and an attempt notes the numbers that it passed. The policy is unchanged.
That is a smaller gain than the review's 120 lines.

## Layers

Nearly all cycles came from a few functions in the wrong file: the removal of workers beside their health, the taking of rows
beside the start of attempts, and the reading of requests beside their dispatch. No logic changed. The price is ten more small
modules, whose openings add lines.
