# A restarted gateway asked the ledger about every voter

**Found by** an independent test of version 4.0, on real processes.

**Showed.** Both gateways were restarted before anybody voted in 100 polls. Their core then gave about 540 receipts a second, against 780, and lost 4,103 and 3,780 of 35,000 voters in two runs. It lasted as long as those polls.

**Cause.** A gateway follows the log only from its start, so in an older poll any voter may have a row. It asked Q replicas for the poll and the fate of each.

**Fix.** With each such question it also reads the next page of the poll's rows, from Q replicas, and takes their union. Each row is proved, and one honest replica among them leaves none out. After the last page it asks no more about first ballots.
A page is read only beside a question, so a poll with a million rows and few voters to come costs at most that much more. Changes are still asked about, since one whose turn was taken before the restart leaves a warning. So are the voters of polls that version 2 began.

**Tried.** A prototype skipped the question for uploads. A ballot that had been counted before the restart then got no receipt, since the gateway waited for a leaf that was long past. It also gained nothing, since voters send stubs too.

**Cost.** After a restart, Q replicas each send up to a page of rows for each question, eight pages at a time.

**Test.** `TestARestartedGatewayReadsWhoHasVotedOnce`, also with each replica in turn hiding the rows.

**On real processes,** with 35,000 voters at 1,000 a second and the gateways on one core. Three runs each, in turns, beside five other runs on one machine of 32 cores whose host took up to a tenth of its time. Nobody was lost in three runs, and the median wait was 5.4, 4.5 and 1.8 s.
Two runs of version 4.0 did not start, and the third lost 15, with a median of 5.7 s. The core was full in all, and the host's noise was as large as the difference.

So it was measured again on a quiet machine, at 600 voters a second, three times in turns. This is how busy the gateways' core was, beside a run with no restart:

| | Restarted | Not restarted |
|---|--:|--:|
| Version 4.0 | 98, 90, 89% | 66, 66, 66% |
| Now | 55, 69, 68% | 58, 70, 75% |
