# An election of several contests, in the tools

**The problem.** A trial as a union's secretary, with 12,000 members in nine regions, could run only the national ballot. Nine more
polls meant nine more links. One poll with nine optional questions let outsiders answer: with 3% of them doing so, a seat went to
the candidate who had lost 8 to 12 among its own voters. [The ledger and the formats](elections.md) now have contests. This entry is about
the commands and the Go library.

## Where the core lies

The first plan was a package beside the organiser's store. The Go library may not import that layer, so it would have paid by code
of its own. So `payment` moved down to `net/client`, and the core, `net/client/election`, lies beside it. Only the reading of the file is above, in `plan`.

## Paying once for many polls

| Option | Why not |
|---|---|
| One write that makes them all | It needs a new rule, and 61 requests with locks do not fit in one |
| A payment's file for each contest | A command forgets its payment as its last act, and cannot delete 61 files in one step. Killed halfway, the next run pays for the rest again |
| No file: derive the nonces, and look on the ledger | That a poll is absent is only gateways' word, and the ledger remembers a nonce for twenty minutes |
| **One journal for the launch** | Chosen. Each write is a `payment.Note` in it |

The journal also has the election's nonce, and the moment from which `48h` counts. Without those a second run would make contests of another election, with another close.
Contests are requested one after another, so their numbers rise in the ballot's order, and a refusal stops the spending. Their keys are made side by side.

A contest that fails to get its key is asked for again by the next run, and not by this one: each try burns a charge, and the cause is likely to be there still.

**A wrong guess:** that the ledger would quote a contest on a roll that does not exist yet. It refuses. So the first quote is of a like poll with its own roll, less what
such a poll prepays for changes. Each contest is quoted again just before it is signed, so on a network whose charge is doubling the launch can cost more than the first quote.

## Finding it again

An election has no number, so any of its polls names it. That poll's details list the titles, two gateways list the requester's polls, and each
candidate's own details decide. Two polls that both opened for one contest are an error, and not a choice. The details go with the retention, and after that only archives show the election.

## One ballot

Answers go by place, so the danger is a ballot that is shorter than the voter thinks. If the North has closed early and only the President's contest is open,
`vote LINK 1` would have landed there. So a member's ballot always has all their contests, and a poll of an election is never "the only open one".

Only its details say that a poll is part of an election. We wanted to mark it in the request, but a contest for all members is an ordinary poll, of version 3.
So an unnamed poll with details, on a standing roll, costs a voter one more call. If that takes half a second, the poll is a guess: its stub gets a ticket, and the upload waits for the answer.

The first version waited for the details before it made any ballot. Gateways keep none, so with the ledger out across the close, a timely voter got no ticket in
any contest. A wait of one second still lost a voter who began two seconds before the close. Now the command waits half a second,
or not at all if the gateway's list is old, and then guesses the whole ballot: the open polls that admit the pass, by number. Only stubs are sent until the details
bear that out. If they do not, as when a contest was launched a second time, the ballots are thrown away and made again. The Go library's `Sheet` still waits.

## Moves between constituencies

The ledger's `unless_voted_in` covers every member in a write, and a large change is many writes that cannot be taken back. So the movers go in
the first write, alone. A refusal then changes nothing, and a leaver who has voted blocks nobody. That limits one change to 1,000 movers while an election is open.
The ledger cannot be asked about a poll that has closed, and a ballot may still be counted until its seal. So nobody is moved out of a contest that closed before the others.

A contest's size is its present members, and those who have left the roll since the launch, who may have voted. One who was moved out had not, so a newcomer
takes their place in the count. Counting all who were ever in it was tried first: after one swap the contest could never have "everybody has voted". The ledger lets no size fall.

A Go program keeps its own list, and can make a link in any group. The library refuses that only while the process that launched the election lives.
`election audit` finds the outcome: one voter number in two contests that share no member.

## Times

A whole network on four cores of a crowded machine: 4 replicas, 2 gateways, 30 operators, the standard profile and committees of 21. The command ran on those cores too.
Nine regions are of uneven size, and two have a transferable vote. A launch is timed until every contest has its key.

| | Runs | The command's own CPU time |
|---|---|---|
| Launch, 12,000 members, 10 contests | 5.3, 4.8, 5.3 s | 1.4 to 1.6 s |
| Launch, 120,000 members, 10 contests | 12.4, 11.6, 12.3 s | 12.0 to 12.6 s |
| Launch, 12,000 members, 61 contests | 21.6 s | 2.4 s |
| `vote --poll`, one contest of 10 | 0.12, 0.14, 0.15 s | |
| `vote`, two contests of 10 | 0.18, 0.21, 0.16 s | |
| `vote`, two contests of 61 | 0.20, 0.18, 0.20 s | |
| Moving one member, 61 contests | 1.6 s | |

The first quotes were 16,119 and 42,527, and the launches cost 16,079 and 42,463. These votes were on loopback. `vote` fetches the record and key of every open
poll of the roll, one after another, so on a slow link 61 contests will cost it far more. That was not measured.

## Not done

- More than 64 groups. Groups that no contest tells apart could be merged, but every later change of the roll would have to merge them alike. 60 and 4 fit; 60 and 5 are refused unpaid.
- Results by region by default. Sixty groups leave a ballot few slots, and a transferable vote can have none. They take `group-column`.
