# Attacking the system from the lab

Written by someone who wrote none of the product. All figures were measured on one shared 32-core machine.

## The problem

Random faults almost never give an exact threshold, a three-way race, or a forgery. And an attack that is refused proves
little: sent a moment late it is refused as `TooLate`, by a ledger that checks no proofs at all.

## Keeping a stage open

A stage lasts some tens of milliseconds, and an attack has to arrive inside it.

| Option | Why not, or why |
|---|---|
| Race the honest members | the attack often loses, and the test hopes |
| Pause one honest member | must be timed against the close, and stops ballots too |
| Switches in the product | forbidden, and would test another binary |
| **Hold honest members' writes at the relay** | no timing at all. The relay also sees every share that they send, which is how "nothing else is decrypted" is checked |

Each attack names the reason that it must be refused with. The same code then sends a true dealing and a true share, which
must be accepted, so the forgeries are not being refused for some slip of the forger's.

A client shuns a gateway that has lied, so one shared client met few lies. Each voter now has a new client.

## Can the trials fail?

The product was built six times with one check removed, and given to the lab with `--bin`. Each trial failed on the line
that it should. (The machine was suspended during these runs, which added violations of its own.)

| Removed | Trial | Showed |
|---|---|---|
| the ledger's check of proofs | `dishonest-members` | a dealing with a wrong slice accepted |
| the check of a certificate's signatures | `dishonest-gateway` | a wrong tally, and ballots with no receipt |
| erasing epoch keys | `secrecy` | 11 keys found after the epoch; every ballot opened |
| nothing, but a key was logged in hex | `secrecy` | 11 keys in the loot of five |
| rebuilding pieces | `repair` | no piece back in 30 s |
| telling a loser that the job is final | `race` | both losers |

## What was found

No forgery, replay or lie got through, at either profile. Two things did.

**Five addresses could stop the network.** Requests that declare a length and then stall filled the ledger's budgets, its line
for dealings, and the gateway's slots. In `flood` no poll could even be requested. Members already shared their room among
callers, so that rule (nobody may hold more than is left) moved to `internal/net/limit` and now covers all of these. The totals
were doubled so that one address keeps what it had, since a devnet is one address. The price is memory: the replica peaked at
1.8 GB under the flood. The line could not use the rule, which refuses and does not queue, so each address has a sixteenth of
it. Enough addresses (sixteen, for the line) can still do it. Only a firewall, or admitting only registered identities, would end that.

**The lab's own waits were too short.** It timed by the monotonic clock, against closing times on the ledger's wall clock. After
a suspension the wall clock ran 0.5% fast, and `orphan` saw shares 10 ms before the close. My first guess was the ledger's clock.

Left as they are:

- Four dishonest signers who keep no pieces make a batch unavailable to the audit. The tally is right and the audit says
  "unavailable". Surviving five would take whole copies, three times the disk.
- A client that knows only a dishonest gateway believes its refusals, and any client believes one gateway about a balance.

## The soak

A soak that restarts every node throughout passes with any leak, since no process lives long enough to show it. So servers are
restarted only in the first fifth and the last tenth. The test compares floors and not slopes, because load makes the peaks
and compaction makes a saw of the disk. Its limits were set before the first run, from the least that one poll could leak.

Two things had to change in the ledger before there was anything to measure. Pebble's cache is in the Go heap and fills for a
long time, so the replica now reports it. And blobs were swept only every ten minutes, whatever the retention.

## The acts in version 3

| Act | The liar | What must be seen |
|---|---|---|
| `commands` | commits rubbish, a transfer, a cancellation, an epoch key and bundles that their authors did not sign, an away list and a known beacon | every honest replica logs the same refusal at the same entry, and names the liar |
| `key` | deals in a member's name; swaps a true dealing's key part and slices, and a share's value; forges totals, and commits a second one | the same, and no honest replica attests a forgery. The poll keeps its first total, and gives its voters' result |
| `slices` | gives members a slice of its own making, and one from another poll | they refuse both, and open neither |
| `polls` | invents a poll, and says that a true one has closed, on a total of its choosing | no member gives a share |
| `erasure` | tells members that their poll has ended and that they have left | no key is erased |
| `voters` | has a gateway show a false key and a false receipt | a client takes neither with fewer than Q signers |
| `authors`, `refusals` | refuses transfers that it makes. Its box refuses good ballots; as leader it drops their bundles, gives false verdicts, and shows a false seal | the author is told the truth, and the voters get receipts |
| `rows` | sends gateways false rows beside a true leaf | the voter gets a receipt |
| `seal` | forges and alters an honest gateway's beats, and gives late voters false tickets | the beats are refused, and the voters stay late. Only a ticket that the liars' gateway has backdated gets a ballot counted |
| `memory` | begins a gigabyte of pushes, and finishes none | the honest replica grows by under half of that |
| `denials` | says that a counted ballot was not | its voter is never told so |
| `cache` | puts a false stage in the answer that gateways keep of a poll | once it stops, a voter gets a receipt |
| `address` | says that its address is 20,000 letters, or not text | no honest replica repeats it, and the ledger goes on |
| `censorship` | drops one voter's bundles; in a second poll, also the beats that await that voter | the voter is not counted, and is told so. The first result is marked as cut short, and the second warns |
| `time` | stamps entries a century ahead | no honest replica stores them |
| `snapshot` | gives a lagging replica a state in which it owns the treasury | it is refused, and another replica's is taken |
| `split` | has one replica count a ballot in a poll that the others see cancelled | at 4 of 5 that history gets no checkpoint. At 2 of 3 it does, and the audit names the liar |
| `judgement` | | every node runs, no money has moved, and the whole log's audit passes |
| `controls`, `last-controls` | is given the signatures that it lacked | the transfer, the bundle, the key part, the away list and the invented poll all get through |
| `away` | says that it is swamped, and sits on heartbeats | no operator is marked away |
| `epochs` | tells members that the ledger has their notes of stored slices | they erase their old epoch keys all the same |
| `totals` | sends one member 1.2 GB of invented polls | it keeps to its memory |
| `shares` | refuses shares for 28 s of a window of 45 | the poll completes |
| `sweep` | has an accomplice's epoch key attested, and registers it two sweeps later | a poll that draws the accomplice gets its key |
