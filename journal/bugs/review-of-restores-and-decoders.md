# A review of dated decisions, the schedule of totals and the decoders

The reviewer wrote none of these fixes, and tried them on real processes.

## Found and mended

- [A restore gave roles](restore-gave-a-role.md), in three ways.
- [A small backup could fill the disk](small-backup-filled-the-disk.md).
- **The Team page offered the last role that it had given,** even Owner, for as long as the tab was open, since it kept that as unsent. It now goes back to Scrutineer. `TestATeamHoldsAWeightedMeeting` shows it.
- **Two chosen columns with one heading became one** if a corrected file moved them, and the file was refused. They keep their order. `TestAnotherFileIsReadAsTheEarlierOneWas` shows it.
- **`TestASharedPhoneSaysWhoseVoteItIs` failed on a crowded machine.** It opened a link before the motion had its key. A page that sees a motion open rightly asks who is voting. The test now waits until the gateways list the motion, and asserts what it did before.

## Held

- **The schedule of totals** equalled a separate count, with weights of two decimals: one seat, two seats and a motion, each with paper, and a ranking with its pairs, a scale and a number. So did an unweighted transferable vote.
- **Archives** with one file of 95 or 300 MiB, of each kind, took under a second of processor time and 140 MiB. All were refused, but for the copy of the genesis, which the audit does not read.
- **Workbooks** with a huge sheet, far cells, a long string in every cell, or countless strings or styles were refused within about 2 s and 160 MiB.
- A member with no group is shown so, and gets the one that is chosen.
- A corrected file kept its columns when they moved or gained a title row, and named those that it lacked.
- The tests that these fixes rewrote are as strict. They follow new ids, words and confirmations, or were expected failures that now assert the mended behaviour.

## Leads

- A sheet of 20 million empty rows takes under 50 MiB, but was still being read after 12 s of processor time. Only a sheet's 128 MiB bound that.
- A file that lacks a chosen column, followed by one that has it again, leaves the column unchosen with no warning.
- By reading: a renewed mail token dates the mail settings, so an old copy that still sends can seem to have the later ones.
- By reading: a form's values that were sent are shown again if a colleague puts the earlier ones back.
- By reading: a stored message of version 4.0 with braces around no heading, such as `{rule 3.1}`, loses those words on a roll with member numbers.
- `TestConsole` casts 48 ballots in a poll that is open for 50 s. It missed that once, at a low priority on a machine with a load of 500.

Wrong clocks were checked only by reading, and by `TestARestoreTakesTheLaterOfEachDecision`.
