# A small roll could still take gigabytes

**Showed.** A workbook of 14 KB took a running console from 100 MiB to 1,144 MiB. It had the heading "Name" in column 256, and 220,000 rows of one cell.
And `roll check` took 1.3 GiB for a CSV file of 16 MiB with a letter in each row, and 1.6 GiB for one with only commas in its second. The console takes files four times that size.

**Cause.** The workbook's limits hold while it is read, but the console then filled each row out to the name's column, to add a surname. Text had no limits.

**Fix.** The console stops, and says why, once it has added a million cells. Text may have as many rows as a poll has voters, 16 million cells, and 65,536 in a row.

**Cost.** A CSV file beyond those limits is refused. One within them can still take over 256 MiB: a sound roll of a million voters takes about 830.

**Test.** Both fail without the fix:

    go test ./internal/organiser ./internal/organiser/roll -run 'TestShortRowsAreNotFilledOutToAFarColumn|TestTextThatIsLargerThanAnyRollIsRefused'
