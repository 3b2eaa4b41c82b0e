# A review of the line, the operators' front, and the warning of a full link

It covers [restarted boxes](restarted-boxes-drop-their-line.md), [confirmations](confirmations-kept-voters-from-opening.md), [a full link](full-link-lost-voters.md), and [polls on too few processors](polls-fail-in-bulk-on-too-few-processors.md). It found no new bug.

**Held, on real processes,** in one run each.

| Tried | Seen |
|---|---|
| 1,279 polls close together on four cores with 35 s to decrypt, and their boxes restart | None failed |
| 40 or 60 polls with 10 s to decrypt close 2 s after a rush of 700 on two cores, or of 1,235 on four | Their results came within 2.2 s |
| 100 such polls close behind 1,100, with two of five operators dead | All ended within 2.3 s. Of the rush 336 failed, where about 330 would lack members |
| 60 close behind 1,100 with one box paused, and every operator pauses 5.5 s after their close | None failed |
| Members fetch 868 KB of details on a sound link: 20 a second; 15 with everything on one core; 10 while two of four replicas pause for 2.5 s | Nobody was late, and no result warned |

**Tests.** The fixes' new tests passed 15 times on two crowded cores. All but the courier's passed three times with `-race -short`. Two older tests were changed, and are as strict: the line's model gained a window, which is a minute as before if none is given, and the test of very far members lost only its mark as an expected failure.
What the fixes left open now has three tests and rows among the known issues. One of those shows that a full link leaves no warning if only voters cross it.

**Not tried.** Confirmations, slow observers and starved operators' disks were only read, and their tests looped. No link was shaped, and no program of 4.0 took part.

**Leads,** by reading.

- A gateway keeps the dials of a quiet time for as long as details stay in demand. If its route to the keepers grows 20 ms longer meanwhile, it takes that for a queue, and warns.
- A replica that stalls between its small answer and the timed transfer looks like a full link. It takes more of them than may be faulty.
