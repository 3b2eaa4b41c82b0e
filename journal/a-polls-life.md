# Moving a close, and running a meeting

The rules could move a close, and no tool did. Users of other systems ask for it more than for anything but cross-tabs and transferable votes (Zeus 51, Helios 49).
A meeting's target is a checked result on the room's screen within 5 s of the chair's closing. The ledger wants 3 s of notice, which leaves 2 s.

## A rerun must not move twice

| Option | Verdict |
|---|---|
| Ask for an end, and do nothing if the record has it | used for closing, and in the console, whose times are dates |
| The same for `--closes 90m` | no: that is a later time at each run, and a poll has only 16 moves |
| Save the signed move, as a payment | used for `poll extend` |

Moves are numbered, so of two that race only one is made, and each is told which.

## Closing now

The new close is ledger time, plus 3 s, plus a margin for the write to arrive. This computer's clock may be minutes off, so the time is a gateway's.
A margin of 2 s would use the whole allowance. So the first try has 0.3 s, and a refusal is tried again with 2 s and then 15 s.

## The result

The desk looks at each poll every 2 s, and saves results in a second round of 2 s, behind other polls' archives and audits. By arithmetic that is 3.3 to 7.3 s before a page, which asked every 1.5 s, could know.
Shorter rounds would cost every idle console. Instead the desk awaits any poll that is within 4 s of its close, and a meeting's pages ask four times a second for summaries that count nothing.

## Measured

Three cores of a crowded EPYC ran the network, on loopback and with the standard profile, and the clients too. In seconds:

| Command; 3 replicas, 11 members, 3 ballots; three runs | Roll of 10 | Of 50,000 |
|---|--:|--:|
| `roll create` | 0.33–0.35 | 3.1–3.7 |
| `poll create --roll-id`, until it is open | 0.57–0.83 | 0.73–0.85 |
| `roll add`, `replace` or `remove` | 0.10–0.16 | 0.35–0.48 |
| `roll update` | 0.13–0.20 | 0.58–0.70 |
| `poll extend` | 0.28–0.30 | 0.28–0.29 |
| `poll close`, then `results --wait` | 3.46–3.52 | 3.45–3.48 |

| Console; 1 replica, 3 members; one run each | Roll of 10; 3 ballots | 50,000; 3 | 50,000; 500 |
|---|--:|--:|--:|
| Make the roll | 1.0 | 2.8 | 2.4 |
| Save the links | 0.4 | 5.1 | 2.6, once signed on every core |
| From **Open voting** to the room's screen | 0.5 | 0.7 | 0.6 |
| From **Close voting** to the checked result there | 3.8 | 3.7 | 3.7 |
| Remove a member | 0.7 | 1.2 | 1.1 |

The second table is from `go test ./web/browsertest -v -run TestAChairRuns -meeting-profile standard -meeting-size 50000 -meeting-turnout 500`.
Neither has real distances. A write that takes over 0.3 s needs the second try, and then misses 5 s.

| JavaScript; 3 replicas, 11 members, 3 ballots; one run each | Roll of 10 | Of 50,000 |
|---|--:|--:|
| `createRoll` | 0.19 | 0.41 |
| `issue`, for everybody | 0.07 | 45, and now 25 |
| `enlarge`, `replace` or `revoke` | 0.11–0.14 | 0.06–0.21 |
| `quote`, and then `createPoll` | 0.44 | 0.47 |
| `polls`, `status` or `watch` | 0.01–0.03 | 0.01–0.03 |
| `extend` | 0.14 | 0.12 |
| `cancel`, just after the request | 0.43 | 0.37 |
| `close`, and then `wait` | 3.7 | 3.8 |
| The explorer's search among a few polls, with its pause of 0.25 s for typing | 0.30 | 0.35 |

That is `go test ./web/browsertest -run '^$' -bench Backend -benchtime 1x`. A link took three multiplications on the curve, in BigInt. Node now signs, which leaves the one for the voter's key.
Node would be slower at that one: it takes 0.67 ms to import a key, and 0.05 to sign.

## Smaller choices

- **Changes are off by default.** A dishonest page can pass every challenge, cast honestly, and change the vote later. Only a check after the seal catches that.
- **A reminder keeps its distance from the close.** Left alone, a last call would go days early. Moved without limit, an early close would make it due at once, and mail everybody three seconds before the end.
- **A move is a column of the CSV.** A row would be read as an option.
- **Counting a roll of 50,000 holds the store for 0.7 s,** and pages asked for that every 1.5 s. A cache would need to know of every change. A page now rests seven times as long as its last look took.
- **A dialog's way out says Back.** It said Close, which a chair would have pressed to close the vote.
