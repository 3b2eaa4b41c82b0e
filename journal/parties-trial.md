# A trial of the parties' guide

The tester, a model, had written none of [it](parties.md). It followed `docs/parties.md` on five network namespaces, with a private authority, the standard profile and `party run`. All shared three busy cores. A script typed the commands, so the times have no reading or talking in them. It had opened the code by then, but used no step or flag that the guides lack.

| | Commands | Took |
|---|---|--:|
| Founding | one for each party | 3 s |
| Starting, until `party check` passes | two more each | 11 s |
| An election of four contests: 23 of 24 members vote, two of them in Chromium | 6, and the votes | 5 s from closing to results |
| A second: after ten votes a party is killed, cut off and deleted | | the next six votes took at most 2 s |
| A new poll, eight seconds after that | 1 | 3 s to open, 30 s from closing to its result |
| Replacing the party | four for the newcomer, one for each other | 18 s |
| The second election's last eight votes, and its results | | 4 s from closing |

That was five minutes and a quarter in all. Every figure equalled the tester's own count, and `election audit` and `audit log` passed. The page named the five keepers, and showed a name with markup as text. The first launch failed halfway, through the tester's own setup, and the same command finished it.

Four parties were founded too, and one was barred and replaced in 36 s.

## Where the guide left the tester guessing

All are mended in it.

- The newcomer's `genesis fetch` failed on the private authority. The guide gave `SSL_CERT_FILE` only to organisers and voters, whose browsers do not read it.
- The root of a new ext4 disk is refused as a folder, for its `lost+found`.
- It gave no size of disk, and `party check` calls one with 622 MB free full.
- It did not say to export a static page again after a replacement.

## Bugs

| Found | Now |
|---|---|
| `pages check` passed a page whose gateways had been changed, to a stranger's or to `javascript:`, or whose keepers had. It passed one that named the lost party. A page's links to results lead to those gateways | It compares both with the settings in force, so it needs a gateway. A gateway's page passes only at a listed URL |
| After a handover, every gateway's voting page left the newcomer out, and called one keeper unnamed. It went by the first era's replicas. The stricter check found this, and so failed the guide's test | It goes by the present era |
| `--link-to vote.example.org` made links with no scheme, after the poll was paid for | Refused first |

Any change to a script or to a file of sentences was noticed already, as was a missing one.

## What held

- **Static pages.** Votes were counted through nginx with a party down, and after the handover. Links from the console's mail and from sign-in now have a test in a browser.
- **Dead stake.** With 21 of 40 operators dead, polls were refused. `--dormant-after 1m` ended that 41 s after it was submitted, and all 40 could be drawn again on their return.
- **An upgraded network.** One of 3.1 was upgraded, and `parties-only` dismissed 8 of its 12 operators, with three polls open, one replica down and another killed at once. All three completed. The commands of 3.1 voted, read results and audited them.
- **Full disks,** two of ext4 and two of tmpfs, with all of each party's folder on one. With only votes coming, the boxes refused first, and all 120 were counted once there was room. Large requests then filled the ledger. It gave results and a receipt for 40 s, and took writes 1 s after the room came. The second time all four replicas were killed while full. No confirmed request was lost. A test now cuts the power while only tables or snapshots wait.
- **Replicas stay alike.** Random changes of `parties-only` and `dormant-after` were added to a scratch copy of the random histories, which restore a replica before every entry. No replica differed in 20. Five first tripped the check that a refused command changes nothing, since outsiders are dismissed at the start of the next entry; they passed with a tick after each change. A reset with loss was only read, and not run, with these settings.
- **Founding.** By reading, no host can show other names under one id: the id covers the keepers' keys, and each signs one list. A stale replica at `party admit` yields a charter whose settings number the rules refuse. Mistyped invitations and names got clear errors. Every secret's file has mode 600.

## What is left

- `audit log` of 3.1 exits with 6 once anybody has held an election or named an operator. Those writes are the gain, so the changelog has the step. The odds were never in a quote's JSON, and it has a step for them too.
- Waiting for room assumes that a refused write has cost no earlier one. NFS may report an earlier write's failure that way, and then sync without an error. That was not tried; the runbook asks for local disks.
- A replacement's id does not cover the newcomer's account. Somebody on the path who has the invitation could take its coins, and nothing else.
- The second election's results warned that a gateway had been out, though every member had voted.
- No systemd, container engine or Let's Encrypt was tried.

## The changed test

`TestDiskFailureStopsTheReplica` keeps every assertion. Its two failed writes now fail with EIO, and two syncs that find no room are new. A write that finds no room has its own test, which still requires that nothing be confirmed meanwhile. It is as strict as before.
