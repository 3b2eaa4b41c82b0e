# Recording version 3.1

## The problem

Version 4 changes the rules, the console's store and the registers, and must open all that 3.1 stored. The recordings of earlier versions had only nodes' folders, receipts and archives.

## What was recorded

`3.1-edition4-killed` is a network with 19 polls over two eras, and a user's folder beside it: registers, payment notes, voters' saved files, and a console with its backup. `3.1-wide` has two ranked polls.
A toy ballot has no room for a ranking, and the standard profile would have cost about a megabyte for each poll, so those are apart. Together they are 4.5 MB. Neither has a browser's storage, or mail that is waiting.

Real processes would have needed minutes of real time, and their polls would have closed before any test opened them. So 3.1's own command line runs inside the test, on simulated time, through Go's default HTTP transport.
Today's tests run today's commands on those files in the same way. The console listens on a real port, which simulated time cannot wait for, so its desk is called directly.

## What went wrong

- A poll that is still being drawn exists for about one round trip. We first killed the network 150 ms after the request, and most such recordings lacked the poll. The recorder now looks for the request on the replicas' disks.
- A replaced pass is refused as `AlreadyVoted`, and not as `Revoked`, once its successor has voted. The tests now try it first.

## A rolling upgrade

The upgrade trial went only from today's build to one with a later edition. `--from` now founds the network with 3.1. It was run once to today's build, which stays in edition 4, and once to today's with edition 5 switched on, by `upgrade --bin` with 3.1's program.
In each, all 25 polls completed and the checker passed. The clients were today's, the boxes were inside the replicas, and there was no fault but the restarts.

The checker lost its rules for editions 1 and 2, in which members kept the ballots. No network that the lab can found has used them since 3.0.
