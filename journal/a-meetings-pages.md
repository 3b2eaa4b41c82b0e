# A meeting's pages

**The problem.** A motion must reach 500 open pages within a second or so, often from behind one address. A pass names only its roll, and nothing listed a roll's polls.

| Option | Cost for 500 pages, computed | |
|---|---|---|
| Each asks `ListJobs` every second, with a new filter | 500 scans of the open polls a second, at the replicas | no |
| Each has a `WatchJobs` | 500 streams to a replica, a third of the gateway's room for watches, and whole records | no |
| The gateway lists the polls from the log that it follows anyway, and holds the answer until they change | 50 small calls a second, and none to the ledger | **chosen** |

The list proves nothing. The page fetches a poll's proof before it shows the questions, and checks the pass against it. `vote` joins two gateways' lists, since hiding one of two open polls would steer a vote to the other. A gateway that has yet to find the older polls, or has lost the ledger, gives no list.

A poll with its own roll can have 50,000 forms open. Those ask every 15 s and hold no connection, and a hidden tab asks nothing.

## Measured

`go test ./web/browsertest -run XXX -bench Meeting -benchtime 3x`: one real page and 500 stand-ins, which fetch but do not vote. They, three replicas, two gateways and three operators shared three cores of a busy machine. Medians of three, in ms:

| | Roll of 10 | Roll of 50,000 |
|---|--:|--:|
| Make the roll, and its first link (once) | 40 | 64 |
| From the request to the form | 681 | 631 |
| From the key until all 500 have it | 470 | 469 |
| Cast; begin a change; cast that | 132; 85; 115 | 117; 98; 128 |
| `quorumglass vote` | 173 | 158 |
| Extend | 79 | 93 |
| From the close until all have the result (worst) | 1,080 (1,193) | 1,153 (1,327) |
| The gateway's CPU for the whole motion | 2,400 | 2,270 |

At first each page fetched the record at both moves and at the seal, and that CPU was 3,090 and 3,320. One whose voter has cast now fetches only the last. The stand-ins were changed to match, and each version was run once.
The real page had its result in 0.6 s in the first run and 1.1 s in the second; we did not find why. Each page's records are still encoded afresh, and the final one comes from a replica. Sharing those bytes was not tried.

## Wrong guesses

- Reloading the page for each motion would have been simpler, but dies with the gateway that served it.
- A gateway forgets ended polls when it restarts, which took a voter's last motion off their list. The device now remembers those that it has seen. A whole history needs an index in the ledger.
- `vote LINK for`, run again after a lost reply, could have voted on the next motion. A file now pins the poll until its ballot has a verdict.
