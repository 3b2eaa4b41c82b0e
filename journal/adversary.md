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
