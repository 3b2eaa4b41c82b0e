# Breaking the third review's fixes: the command line, the console and the runbook

**Rolls.** Twenty sheets, in four languages, each saved by LibreOffice as XLSX and with commas, semicolons and tabs, through the console's import and `roll check`. None lost a voter or a weight in silence.
[Two were questioned for nothing](ordinary-rolls-questioned.md), and [a small file could take gigabytes](small-roll-took-gigabytes.md). A sound workbook of 150,000 voters, each in a group of their own, takes the console 325 MiB.
French and Spanish headings are not known: the console shows that row, and the command line asks for the columns.

**The guides, by hand.** Every `sh` block of the requester's guide, and its mail commands. The console in Chromium, from a draft to a result, with a replacement, votes, a reminder, a copy and a restore. One sentence was wrong: `--replace` takes a name only of a voter with no address.

**Replacing.** Two copies of a register replaced passes at once, with kills at random moments, in 46 polls, while a network of version 2.0 was upgraded and began edition 2. Then the passes were voted with.
No number had two members, and no member two votes. In edition 2 every member had one. In edition 1 the race left two to four members with none in most polls, since its leaves do not say whose number is whose. The command refuses then, and says to add them anew.

**Also mended.** [A repeated reminder](reminded-twice.md), [disks with no hard links](no-hard-links.md), and the known [wait for a fast clock](message-waits-out-a-fast-clock.md).

**Read, and found sound:** `takeRegister`, `sender.unmarked`, and the guards on proposals, floors and archives. A `transfer` whose output could not be written exited with 1, and run again paid once.
`poll invite` on a poll that has closed already exits with 1, and not 3.

**`TestRunbook`** makes every assertion that it made in version 2.0, and one more. It is looser in its load: no fault strikes a network that is 3 s behind, and a blank replica has five minutes and not one.
It is stricter in that a poll starts during each stop. No poll or ballot failed in six runs on two crowded cores, one to three at once.
But one of the three at once failed the limit on processor time, which is as in version 2.0: its blank replicas took 6.6 s of the 6, and 2.1 s in the run alone.

**Not tried:** files saved by Excel or Google Sheets themselves, a real FAT disk, two consoles across the change of edition (two registers were), and the old `TestRunbook` beside the new.
