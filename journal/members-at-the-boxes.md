# Members, gateways and observers go to the boxes

From [edition 5](edition-5.md) a poll's dealings and shares are kept by its shard. This is the side of those who send and read them.
All figures are from four cores of a machine whose other cores were overloaded, so its speed drifted by up to half. Compare only those in one row or one table.

## A member's way

**The problem.** A box may lie, hang, be busy, or be closed to operators, and a member cannot tell which. Its work must count within the 5 s for which it is promised to be live, and honest overload must not multiply its messages.

Package `courier` signs a piece once, and gives it to its carrier. The seat's core is unchanged: it cancels the task when the stage ends.

| Question | Chosen | Rejected |
|---|---|---|
| Which polls go to boxes? | Those whose proved record has edition 5. Older open polls go through the relay | The edition in a replica's status, which is one replica's word |
| The stage lasts 3 s beyond the upload | Ask each of Q replicas for the record, and upload only to one that lacks the piece | Upload to each. Stages mostly last because other members are slow, and a dealing is 370 KB |
| Boxes that cannot be reached | Pass the shard over after one wait, until a probe every 30 s gets through | Tell that case from a busy box by its error. A probe does so without a list of errors |
| When to connect | When the share is prepared, which is spread over up to 45 s | At the last look before the close, which puts every handshake in the voters' last second |
| Idle connections | The transport closes them after 90 s. A box inside a replica shares the replica's | |

**Wrong guesses.**

- **That 3 s without progress means a liar.** With 300 polls on three cores, every piece went to four boxes and then to Q relays, and only 98 polls completed, where version 3.1 completed all. A member now waits, for up to half of its time, while so many boxes are at work on its piece that one is honest.
- **That members could stop seeking the leader in every edition.** The simulation's tally at 80 ms then took 1.61 s, against its limit of 1.57. They still seek it for polls of earlier editions.
- **That a box's `TooLate` needs a second opinion.** Most members hear of the end only with a keepalive, so every spare share would have been uploaded twice. The replicas are asked after 3 s anyway.
- **That the lab needed no change.** Its gate, which holds back a combiner, passed calls on anonymously. Boxes refused them, and that poll's tally took 4.4 s where the next worst took 1.9. It now has the members' keys, and poses as boxes too.

## Gateways and observers

A gateway reads a poll's blobs and slices at its shard, and asks the replicas for whatever that does not give within 3 s. So only replicas ever say that something is gone, and lasting work needs no case of its own.

An observer asks for the carrier's proofs when it hears of the total. Once the ledger has the shares, it waits 250 ms at most for that answer, and then fetches by hash whatever it has not verified.
Without that wait a rush would download most proofs twice. With a longer one, a hung gateway would hold up every result.

## An operator's CPU time

A quarter of `rush`, with 75 polls and 500 operators, was profiled by `perf`, once for each build. Figures are ms a poll, from the draw to the result.

| | 3.1 | Edition 5, with all below |
|---|--:|--:|
| Operators in all | 425 | 284 |
| Collection | 50 | 15 |
| Page faults | 79 | 29 |
| The runtime's monitor thread | 49 | 41 |

That overstates the gain, since the machine was quieter in the second run: the same lattice work took 180 ms in the first and 116 in the second, and page faults explain only part of that.

| Change | Its own gain | How it was measured |
|---|---|---|
| A heap floor of 12 MB | 1 to 6% of operators' time; memory up by at most 9% | three pairs of runs, side by side |
| Memory kept for a close within two minutes | 7 and 9%; memory up 9 and 17% | two pairs |
| Both | 11 and 16%; memory up 13 and 25% | two pairs |
| Only new leaves in a member's proof | 12.1 to 7.5 ms a poll, of which at the close 5.0 to 2.9 | the two profiles |
| Key files read again at the preparing | 1.9 to 0.1 ms at the close, and nothing in all | the two profiles |
| The locator by bytes | 0.24 to 0.025 ms for each opening, so 2 ms a poll | `BenchmarkLocator` |
| A result that comes with the shares waits for the keepalive | one message fewer for each member | not measured by itself |

The heap floor replaces the collector's faster pace for busy operators, which dated from when they verified ballots.
A prototype left the rereading out altogether. Here a share that was not prepared still rereads, and so does one whose write or sync has failed.

**Tried, with no clear gain:** asking the kernel for huge pages in the heap (30.9 s against 30.9, once).
**Not tried:** sparing the monitor thread. It wakes twice for each message that wakes an idle operator, and only fewer messages would help.
What is left of the close is flat: 26 ms a poll at the operators, of which 3.4 are the shares' proofs. The rest is waking, HTTP/2 and two syncs.

## When processors fall short

**Spares stand down.** A spare whose preparing takes a second, or was put off for a swamped ledger, prepares nothing and waits to be called. In the model of `TestBugPollsSealedTogether…`, polls that miss, of 300:

| Processors, in the test's unit | 0.40 | 0.36 | 0.32 | 0.28 |
|---|--:|--:|--:|--:|
| Before | 0 | 300 | 300 | 300 |
| **Spares stand down** | 0 | 0 | 0 | 300 |

So that moves the edge, and does not remove it. To have all of a poll's members prepare at one time did neither. In that model each seat has a process, so nothing but a signal from outside could put its polls in order.

**A small box begins with fewer places in [the line](a-line-of-polls.md).** It had at least 100, however few its processors. It now has 16 for each, and 100 once it has been idle and full for 700 ms.
400 polls closed together, with 20 s to decrypt, and all nodes were moved to one core just before. These are single runs.

| | Polls with a key | Complete |
|---|--:|--:|
| Version 3.1 | 273 | 4 |
| Edition 5, with 100 places | 400 | 6 |
| Edition 5, with the 16 places of one processor | about 250 | 64 |

That 700 ms was 400 in the last run. The first and last ran side by side, which left too little for all the keys, and most shares unprepared. With 100 places those polls advanced together for the whole window, and every delay after which somebody helps out ran out.
The cost is that on a small, busy box fewer stuck polls can keep another waiting.

**Not mended.** A box knows only its own processors, so members that share far fewer still miss together.
And [a poll's turn can come after its members' 5 s](bugs/turn-comes-after-five-seconds.md). That follows from any line: if 20,000 polls take 10 s, half of them get their totals too late for such a member.
