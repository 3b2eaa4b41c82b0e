# The promises' sources, and how each is checked

[The list](../docs/promise-list.md) had 4,100 words, and half of them were for whoever maintains [the outside check](../docs/blackbox.md). We could have shortened the promises themselves,
but a list that is reworded no longer shows what was given up. So they stand word for word, and the other columns moved here.

Sources of P1 to P44 are the documents of version 2.0. Where one narrowed a promise, the list still has the wider one. The ninth check added P54 to P60.

| # | Source | Narrowed in version 2.0 by | Check from outside |
|---|---|---|---|
| P1 | brief; README 1 | promises.md: only while the ledger has a quorum | Read each poll from every gateway and replica: at first sight, after the faults, after a power cut. One record. One `Final` leaf in the log. Stages never go back. |
| P2 | brief; README 2 | promises.md: "acknowledged" means added to the sum, not "in line" | Know every vote. The counts equal the weighted sum of the ballots with receipts, for everyone and by group. The batches list just those digests. |
| P3 | brief; README 3 | SECURITY.md: too few replicas collude; nothing beyond the sum | Only in part: n distinct members, t distinct dealers, no share before the seal, no total below the minimum. The rest needs attack. |
| P4 | brief; README 4 | promises.md: live for 5 s of the window with a quorum; not if cancelled, undrawn or under its minimum; "Known misses": not when short of CPU | From the fault log: a poll that had t live members and a quorum in each window is Complete. |
| P5 | brief; README 4 | promises.md: seen within 2 s of the deadline or the ledger's return; missed at 200 ms round trips or with few processors | A timed-out poll is not Failed before its deadline, and is seen Failed within 2 s of it. |
| P6 | brief; README 5 | the charge is apart, and burnt | Every balance moves by just what the final records, transfers and logged charges say. One `Payment` leaf for each poll. |
| P7 | brief, standing rule | promises.md: fewer than half the replicas have an empty or old disk at once | No answer in the record is false: no stale read, false `NotFound`, false refusal, false receipt or false audit verdict. Everything works again once the faults end. |
| P8 | brief, standing rule | ledger.md: a resumed watch "may send records older than those already seen"; api.md: a gateway's copy of turnout may be old; `GetStatus` is one replica's view | Ask a node from the instant that it restarts. It gives no answer older than one that any client had before. |
| P9 | brief, standing rule | promises.md: ballots survive three lost disks at t >= 6; README: an operator that loses its keys is absent | Every receipt, transfer, request and checkpoint that was confirmed is in the final log. Every acknowledged ballot can be audited. |
| P10 | README | ballot-path.md and promises.md state it with no condition ("Whoever is in line at the close is counted"), then except a lone gateway that fails, and a lack of CPU | Each valid ballot that was told 202 "in line" gets a receipt, unless its voter's other ballot counted, or it was revoked or over weight. Count separately those whose gateway did not last. |
| P11 | README |  | Every submission ends in a receipt or a named refusal, and a refused ballot is not in the sum. |
| P12 | brief |  | Give one operator most of the stake, pause it, request 40 polls: all get keys. |
| P13 | brief | README "Limits": nodes that are far short of CPU lose voters | Close many polls at one instant: all complete. |
| P14 | brief |  | Kill or pause the first to give a share. One `Final`, one `Payment`. |
| P15 | brief; README | SECURITY.md: k liars can steer a draw | `audit` repeats the draw. No two polls have one key. |
| P16 | README | promises.md "Audit" | `quorumglass audit` passes for every poll. |
| P17 | promises.md "Receipts" |  | From the fault log and the record. |
| P18 | promises.md "Receipts"; jobs.md |  | Send ballots again, at every gateway, at once and at the end. |
| P19 | promises.md "Receipts" |  | Each refusal's reason is true of the final record. |
| P20 | promises.md 2 |  | Send spoilt, late and double ballots through different gateways. |
| P21 | promises.md "Receipts" |  | `cut_short` against the fault log. |
| P22 | ballot-path.md; organisers.md 6 ("If voters who came in time may have been shut out, the page and the report say so") |  | Each Complete poll that lost a ballot that was in line carries the warning. |
| P23 | jobs.md; requesters.md |  | Revoke while the ballot is in flight: just one of the two succeeds. |
| P24 | jobs.md |  | Cancel near a first ballot and near the close: a confirmed cancel means Failed `Cancelled` and no receipt; a refused one means not cancelled. |
| P25 | api.md; jobs.md "Saying it twice"; ledger.md; package `client` ("No retry casts or pays twice") |  | Send each transfer and request to several nodes, again and again. Compare the answers, the log and the balances. |
| P26 | jobs.md "Money" |  | Add up all accounts at the end. Work the payouts out again. |
| P27 | ledger.md "Reads and proofs" |  | A read that starts after a confirmed write, or after another read, is no older. |
| P28 | ledger.md "Watches" |  | Follow all polls on a stream through the faults. Each final record comes. |
| P29 | ledger.md "Cosigning" |  | Work out the Merkle root of the final leaves at each checkpoint's size. |
| P30 | promises.md "Audit" |  | Wipe three, wait 30 s, wipe three more; have members leave; audit in full. |
| P31 | promises.md "Audit" |  | No audit of an honest network exits with 6. |
| P32 | jobs.md; requesters.md |  | No total, share or counts for them. |
| P33 | promises.md 4 |  | Failure and `absent` against the fault log. |
| P34 | README ("hold while nodes ... restart"); runbook ("runs with two down"); SECURITY.md "May be down" |  | Narrowed by promises.md and ledger.md: three replicas stop if one restarts while another is down. It holds at 3 of 4 and 5 of 7. Keep n - Q down, restart one more, and see whether polls still end. |
| P35 | runbook; ledger.md |  | Kill all, spoil a minority, start all. |
| P36 | runbook "A damaged disk"; operators.md |  | Flip bits and cut files short. The node is ready again, and answers rightly. |
| P37 | operators.md |  | Have members leave in mid-poll. Check the exit, the stake and the audit. |
| P38 | runbook "Upgrade one node at a time" |  | SIGTERM each node in turn, near a close. No ballot that was in line is lost. |
| P39 | promises.md "Run"; architecture.md "Talking" |  | Watch each process. Read each error. |
| P40 | runbook |  | Follow the runbook under load. |
| P41 | SECURITY.md |  | Needs dishonest nodes: attack, not faults. |
| P42 | limits.md; SECURITY.md |  | Needs a siege. |
| P43 | organisers.md; requesters.md |  | Kill the command halfway, and run it again. |
| P44 | operators.md; runbook |  | Look in the keys folders and logs after the polls end. |
| P45 | runbook "Upgrade from version 2" |  | Kill an old network under load, and upgrade it, with a replica and some operators late. Judge the polls that span it like any others. |
| P46 | old-ballots.md |  | Know every vote. After the hand-in, wipe every operator and audit in full. |
| P47 | formats-3.md "Eras"; ledger.md |  | Verify the charter, and the era that each checkpoint names. Audit an old poll with its old receipt. |
| P48 | runbook "A reset with loss"; formats-3.md |  | Lose polls, ballots, a replaced link and a payment. Then use each again, and resume a watch. |
| P49 | ballot-path.md; boxes.md |  | Hash each row up to its leaf, and count its holders. Cut the boxes' power. Vote with every member dead. Violations go under P2, P9 and P17. |
| P50 | ballot-path.md "Rolls" |  | Replace passes while they vote, from two writers at once. Violations go under P20, P23 and P43. |
| P51 | ballot-path.md "The seal" |  | Kill the proxies. Restart a gateway long before the close. Add and drop gateways. Violations go under P21 and P22. |
| P52 | ballot-path.md |  | Move at the last moment. Send two changes at once. Violations go under P25, P20 and P2. |
| P53 | ballot-path.md "Under overload" |  | Needs a crowd that is larger than the gateways can take at once. |
| P54 | handover.md; runbook |  | Submit charters about a close, and kill replicas meanwhile. Destroy each leaver's disks, and audit. Judge checkpoints, rows and pay by their own era's roster. |
| P55 | meetings.md |  | Race each limit, with rival moves too. |
| P56 | meetings.md; ballot-path.md "Rolls" |  | Add members and replace links while motions are requested and close. |
| P57 | settings.md; ledger.md |  | Keep asking every node. An answer may change only to `Gone`. |
| P58 | integrations.md |  | Needs a provider. |
| P59 | integrations.md |  | Needs a server that fails. |
| P60 | elections.md |  | Read it as a stranger, before and after. |
| P61 | operators.md | | Not checked. |
| P62 | settings.md | | Only the keepers' part of each charge is worked out again. |
| P63 | requesters.md | | Not checked. |
| P64 | whole-election.md | | Kill `election create` halfway. Give each member a weight of their own, and have them try both contests. Moving a member is not tried. |
| P65 | meetings.md "Proxies" | | Give proxies across regions. Withdraw one, or let all lapse, in mid-election, and vote with each link. |
| P66 | whole-election.md "Paper ballots" | | List senders who voted in one contest, in both, by proxy, and not at all. |
| P67 | upgrading.md; the changelog | | Found with 3.1, and restart each gateway and replica about a close, amid other faults. |
| P68 | promises.md "Receipts" | | Violations go under P22. |
| P69 | boxes.md | | Strike the box that carries them. Audit with Q − 1 gone. Violations go under P2, P4 and P30. |
| P70 | meetings.md | | Only that another pass changes no vote, under P20. An ended pass's own change is not tried. |
| P71 | ballot-path.md "When it comes" | | Not checked: the outside check allows such a seal its old wait. The lab's checker has it. |
| P72 | meetings.md | | Not checked. |
| P73 | ledger.md; runbook | | Give every replica an old disk. Violations go under P8. |
| P74 | team.md | | Not checked. |
| P75 | the changelog | | Not checked: the outside check lets such a replica exit, and asks nothing of it. |

A review of version 2.1 found seven subjects missing. Voters who reach no gateway, and false warnings, are P51. Replacing members, gateways and keepers is P56, P51 and P54. Bounded growth is P57.
Drawing only able operators, cost and capacity, and commands' timeouts are P61 to P63.
