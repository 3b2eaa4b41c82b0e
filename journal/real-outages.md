# Sealing, under real power cuts

**The problem.** Version 1 failed `outages` six times in seven. A power cut that ended three seconds before a close left the ledger two seconds to take six seconds' ballots,
and the one pass had no margin ([its figures](version-1-many-machines.md#real-faults)). [Sealing](sealing.md) is meant to make that race needless. One machine cannot show it:
a killed process keeps its page cache.

**The runs.** Both measured, on the 19 machines of [the manual](version-2-many-machines.md), while the hosts took 8.5% and 12.6% of their time.

| | 8cc3b17 | e00ff40 |
|---|--:|--:|
| The faults came | about 9 s late | as planned |
| The checker | passes | passes |
| Polls complete | 101 | 99, and 2 `DecryptionTimeout` in the cut |
| Ballots counted, of 96,000 | 95,941 | 95,728 |
| Lost; of those, owed | 59; 0 | 272; 0 |
| Worst tally wait | 8.9 s | 6.2 s |

The first run was our mistake: the schedule of faults was started late, so each struck after its wave had closed. It is a fair test of faults during a tally, and says nothing
about sealing. The second is the one that version 1 failed. There 4,004 ballots were counted after their close, the latest seal came 5.3 s into a grace of 7.5, and all 101 audits passed.
A ballot cost 9.3 ms of CPU and 400 KB in all.

**What it does not show.** One run with the right timing is not a rate. Both builds are older than the changes to how members redial and how the ledger gathers commands.
The room to spare is 2.2 s, and it grows with a poll's decryption window, which here is only 15 s.
