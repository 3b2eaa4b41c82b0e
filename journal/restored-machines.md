# Restored machines

## The problem

The gate bears half of the disks being bad, but could count only the blank and the barred. [An old disk with an old floor](bugs/bar-beside-a-restored-machine.md) looked sound, so the runbook's own limits added up to a silent loss, at 2 of 3 and at 5 of 7.

## Options

Only the chosen one was built.

| Option | What came of it |
|---|---|
| A bar from a closed ledger takes a reset | It asks every keeper the question, but is only as good as their `--restored`. It does nothing for an empty disk beside a restored one. At 2 of 3 with one barred, every restart would take a reset |
| Count each bar as two bad disks | No bar could open 2 of 3 or 3 of 4 |
| Ask boxes and operators for later checkpoints | The inner box is restored with its machine, and the others may be off |
| Compare a file's time of change with its time of writing | It would see some restores in place too. But a `chown -R` on every machine would keep the ledger closed |
| **Note the births of the floor and of `PROMISES`, and let a keeper say the same by hand** | Chosen |

A copied file has a new birth, and both of those are written in place for years. One new birth is usual: a reset replaces the floor, and an old data folder is shown up by the true floor. Two mean a restore. The finding is kept as `keys/restored`, so that no restart clears it, and so that a keeper can make or withdraw it.

The replica tells its peers that it is blank, with its true log. So no message changed, version 3.0 counts it rightly, and its log is still copied if it is the best. The gate forgets the mark as it opens. The file stays until the floor has caught up, since a reset goes by that.

The limit is a majority, as for blank disks, and not Q. Confirmed entries are on Q disks, but blobs only on a majority.

[A snapshot of a disk](bugs/undeclared-snapshot.md) keeps its births, so that must be declared.

## A network that moves

At first every copy counted. A lone replica whose stopped folders were copied to a new disk then never opened, nor did a whole network that was moved. Version 3.0 served both, and three tests that roll a network back showed it.

| Option | What came of it |
|---|---|
| Have the keepers delete the mark | A step that 3.0 did not ask for, where nothing is wrong |
| Excuse only a lone replica | A trial network of three in one folder is moved just the same |
| **Open if every replica is a copy, and none is blank, barred or declared old** | Chosen. Nothing tells that from a restore of all, which was always beyond the allowance |

That takes one more field in a status. A replica keeps saying it until it has a leader, or the first to open would shut the others out. Most but not all being copies still keeps the ledger closed: that is how separate restores look.

## Each folder by itself

The first form kept one note, and [four kinds of restore got past it](bugs/restores-that-left-no-mark.md). Times of change are now compared too: since a network of copies opens, a `chown -R` everywhere no longer closes it.

## Tried

In the core's simulation, 1,000 schedules over six sizes spoilt up to Q replicas in the three ways. The 614 within the allowance opened with every cosigned leaf, and the 386 beyond it stayed closed.
`TestTheRunbookInRandomOrder` plays handovers, moves, replacements, bars, restores and both kinds of reset on real nodes, in as many orders as `-years` says. Six orders passed.
