# A review of the fences, the seal and dropped history

It is by somebody who wrote none of them. It looked for a fork, lost data, a false answer, a voter lost with no warning, an invalid ballot, an endless stall and unbounded memory. It found only stalls.

## What broke

All are mended.

- [Two ways to wait for ever for fences](bugs/fences-that-never-came.md).
- [A laggard that was shunned though no other could win](bugs/laggard-is-shunned-for-ever.md).
- [Ticketed ballots that were called late](bugs/lab-voters-forgot-their-tickets.md), which was the lab's fault.

Two of the three stalls have one cause: a replica took the peers that it hears for peers that hear each other. The random schedules heal every link before they demand progress, so they cannot find these.

## What was run, and held

| What | How |
|---|---|
| Fences lose nothing | `TestSimulationOfEvenSizes` on 2,000 new schedules, in which 1,094 polls ended behind fences. That was after the first of the three fixes |
| Dropped history across a reset, a wiped box, a handover, and a loss that takes the horizon back | `TestALongPollOutlivesDroppedHistoryAResetAndAHandover`. One poll has rows on both sides of the horizon |
| A ticket counts at a gateway that starts 5 s after the close | `TestAVoterWhoCastsAgainShowsTheirTickets` |
| A signature fares alike alone and in a batch | 3,000 random batches, of recurring and other keys, with short keys, keys of small order and false signatures. `Sign` matched the standard library in all. This test was not kept |

A first draft of the history's test wiped two boxes of three, and lost the ballots that only they held. That is more than is promised.

## What was only read, and seemed sound

- **Fences.** An early fence is as good as a late one, since all that matters is that it follows the process's start. A replica that passes by a marker needs none, since all three others have then stored a later entry.
- **Held commands.** Stamps never go back. One that is held into an outage keeps its stamp, so the gap still shows.
- **One check for a stub and its upload.** The digest covers the header, both hashes and the signature, and the header names the parent. A sighting is recorded only after a check that passed. The terms and the proof are checked each time.
- **`earliestTicket`** stops early only at a time before every close that the poll could have.
- **Pauses** end before any close whose seal would not warn of a restart.
- **Gaps in a transfer** can hide only bundles, and only below the signed horizon. The horizon does not depend on how entries are grouped.
- **`namedByMs`** begins again with each new copy of a blob, and a sweep runs only after a barrier.
- **`CopyRoster`** is under the plan's signature, and can only add to the signatures that are needed.
- Pulses never enter the log. Watches that resume at a lagging replica lower `began_at`. Agendas, rounds, trunks and gathered writes are bounded.

## Doubts, not shown

- A blob's majority is counted from acknowledgements that no fence or marker voids. If two replicas in turn acknowledge one, are wiped and pass the gate out of its sender's reach, all within that one write, it has one copy until repair.
- `evidence.Page` does not know the horizon, so a liar can leave live bundles out of `GetLeaves` too. No reader needs them today. One that does must not rely on it.
- A liar can spoil a half-done transfer of history with hashes in place of leaves. The next peer is then blamed, and the transfer begins again. False leaves could do that before.

## Not read

The operator's seats and shares, `hedge`, the ledger's `load`, `procpace` and callbacks. The JavaScript policy. The voter's slowness to try a fifth gateway was read once and not run. No test here used real processes, or dropped history on an upgraded network or in a broken transfer.
