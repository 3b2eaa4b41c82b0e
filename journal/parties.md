# A network of a few parties

**Problem.** A trial customer founded four keepers with 19 commands and 27 deliveries of files. The defaults needed 17 processes, nobody was named, and the quote gave odds of 1 in 117 on a network that one person ran.

## Carrying the files

The ceremony is unchanged. A rendezvous carries its files, in rounds, through one party.

| Option | Verdict |
|---|---|
| Every party dials every other | Each would need all addresses beforehand, which is the plan that we wanted to be rid of |
| A public relay | There is none to depend on |
| A short code, with a key exchange by password | It would keep out the path, but not the host. The id must be compared anyway |
| **One hosts at its replica's port, and the invitation's secret pins TLS both ways** | **Chosen.** That port is open already, and not yet in use |

The host chooses five terms, all of which are printed. Each party works the plan out by itself, so no price or setting can be slipped in.
The id cannot cover the names, which are not in the genesis. So every keeper's key in the genesis signs the one list, and each party checks all those signatures before it prints an id.

In a replacement **the newcomer hosts**, since the others' ports are in use. Here a signature does harm, unlike at a founding, so the command asks before it signs. A second command for signing would have needed a second rendezvous.

## Where the names are

| Option | Verdict |
|---|---|
| In the genesis | 3.1 refuses it |
| A signed file that gateways serve | It needs its own numbering, proofs and handling of eras, in Go and JavaScript |
| A new kind of leaf | The same, and audits of 3.1 would meet it |
| **In the settings** | **Chosen.** Keepers sign them, charters carry them, both libraries prove them, and 3.1 passes over what it does not know |

The cost is that 3.1 can no longer propose settings there, and says so. The founders' list is amendment 1, which their gateways submit. Until then the network counts as unnamed.
Names go by the replica's key, so a handover by files drops a leaver's name by itself.

`found alone` could not use that, since nobody need submit anything. It ends the network's name with a mark, which the id covers and 3.1 shows too. That is only the founder's honesty, so an unnamed network gets no odds either.

The voting page first asked for the names, which made a seventh request where six are allowed. They now come inside the page, whose server is trusted for its code anyway.

## Who may be drawn

My first plan only funded the parties. But a party with a billion coins could then register a million operators, take every seat, and read all ballots alone, while the quote said that it took three.

| Option | Verdict |
|---|---|
| A stake larger than all other money | A lost party's stake is gone, so somebody must hold a spare one, which is a second seat |
| **A setting that admits only the listed operators** | **Chosen** |

Others are made to leave at the start of the next entry, since a charter's leaf must end its own. I first logged a plain leaving, which the audit of the log faulted as unsigned. It had passed in a run by hand, where the lost operator was away already.
They are now marked away in the same leaf, which audits of 3.1 allow too.

The default committee is then the least one, and that is the ledger's Q. A default that went by the count of present operators was rejected, since a gateway can lie about that.
The number of readers is the lesser of the threshold and 2Q − n. That is below k where one liar can fork, since the same party has a member to help it.

## Dead stake

With over half of the stake dead, new polls were refused for three days. A command that names operators to drop would be a new write and a new leaf. `dormant-after` only changes a number in a rule that both versions' audits already allow, and it can touch nobody whom k replicas have not found silent.

## Full disks

Replicas store alike, so they filled together and exited, and then not even a result could be read.

| Option | Verdict |
|---|---|
| Refuse writes below a reserve, or free a ballast file | Anything else on the disk can use that up |
| Start again read-only | A second way to open the store, and to serve without the gate |
| **Let the write wait for room** | **Chosen.** To the rest that is a disk that hangs, which was handled already. Only the reads of what never changes are let through |

A failed sync still stops the replica, even for want of room, since the kernel may have dropped the data. So a file system that reports it only then gains nothing. Nor can a replica start on a full disk, or give a live audit, a list, or the answer that there is no such receipt.
The test that a full disk stops a replica now has a failed write, and a sync that finds no room, in its place.

Four parties on one full tmpfs gave a result and two receipts after 45 s of that. They were well about a second after the room came back, and an open poll went on. My first run showed nothing, since the log had room set aside.

## The voting page elsewhere

Only the voting page is exported. The explorer holds no secret, and asks its own site for everything. The check follows no redirect of a script, since a true script at another address loads a worker that nobody has compared.

## The image

It is written with the standard library, since it is two files and CI has no engine. The root certificates come from a Go module, and not from the builder's machine.

## Measured

Five network namespaces with TLS and the standard profile, on three cores, by a script that types at once:

| | |
|---|--:|
| Founding, one command each | 1 s |
| Starting, until `party check` passes | 12 s |
| A result with one party just lost | 28 s after the close |
| Replacing it: three commands for the newcomer, one for each other | 15 s |

A poll that was open through the loss and the handover completed, and so did one with a second party down afterwards. The commands of 3.1 read and audited a result there, audited the log, and made a poll when given `--committee`. That audit faults the log once an operator has named itself. The same run passed with `install.sh` and a user for each node, under a stand-in for `systemctl`.
