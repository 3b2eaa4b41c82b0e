# Pacing draws and anchors

All figures are ours. The machines are those of [the-close.md](the-close.md).

## The problem

A rush of requests set every committee to work at once. On one machine, 2,000 proving operators then starve the replicas, which lose
their leader; calls time out and are sent again; and nothing finishes. We saw it in three ways:

- `rush-20` on the test machine passed, but its last key took 38 s, and the operators used 1,183 CPU-seconds.
- `rush` on 8 of the test machine's cores did not finish in any of three runs.
- On the workstation beside other load, `rush`'s last key took 49 s.

## Options

| Option | Result |
|---|---|
| At most eight draws being committed at once | Too late a signal: a draw commits in 2 ms, and the load it causes comes afterwards. This was in place for all three runs above. |
| Run a crowd of operators at low priority (`dfd0c3e`, and again `51625da`) | On 8 cores the ledger kept its leader. On 32, no gain: last key 16.5, 16.3, 15.0 s against 16.5, 16.4 s and one collapse on cold memory. It changes the lab and not the product, and makes the fault tests kinder, so we reverted it both times. |
| Give a dealing's memory back at once (`7db6505`) | The machine's memory fell from 60 GB to 40, but the last key took 18.3–19.0 s against 15.6–16.9, and the cold run still collapsed. Reverted. |
| **A window on the dealings that are on their way** | Last key 15.6–16.9 s, and 530–553 CPU-seconds. |

The figures in the last three rows are for `rush-20` with a close at 55 s and a quarter of its ballots, on the test machine.

The leader draws a job only while fewer than 2,000 slices are awaited, which is 33 jobs at 6 of 10. The window grows with the round
trip between replicas. It uses the least seen, since load lengthens a round trip, and would otherwise open the window just when it
should not. A key window begins at the draw, and the beacon is fixed by the request, so it steers nothing. A job goes
ahead anyway after half of its draw window, whose default we raised from 30 s to two minutes.

## What failed on the way

- **The window seemed not to work**, because the spares all went at once. They took the key window from the request, though the close
  can cut it short, and so thought themselves late. They now take it from the deadline.
- **A paced backlog looks stalled**, since its level does not change. It now counts the undrawn jobs too.
- **Anchors made the same rush again.** They competed with the keys in short polls, and once told to wait for those, all came together.
  On cold memory that starved the ledger until the close. Each replica now admits 16 at a time, and a member that is still refused
  shortly before the close does without. The cold run then passed, though slowly: last key 32 s, worst tally 4.6 s, and over 1% of the ballots
  came too late for a receipt. That is one run.

## Since then

This window was fixed, and a slow machine still collapsed under it. It now [follows the leader's lag](overload.md).

Asking for an anchor's turn was at first not signed, so anyone who could reach a replica could use up its turns. Now only a member
can, and only one turn for each of its seats.
