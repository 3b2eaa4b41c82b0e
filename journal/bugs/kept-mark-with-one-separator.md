# A kept decimal mark misread a file with the same separator

**Found** by a reading of [the earlier fix](kept-mark-misread-a-later-file.md), in version 4.0.

**Showed.** A roll was made with `--decimal-mark point`. A later file from another locale, with the same separator, had `1.000` read as 1.

**Cause.** The separator stood for the locale.

**Fix.** The kept mark holds only if the roll bears it out: some members have unclear weights in the later file, and by that mark each is within a factor of two of what they have. By the wrong mark they are out by a thousand. Otherwise the mark is asked for again. The console's update does the same.

**Options.** Keeping no mark would refuse a monthly export that 4.0 took.

**Cost.** A file of newcomers alone needs the flag, if it has such weights. The console's update has no such choice, and asks for the file to be mended.

**Tests.** `readings.txtar` in internal/cli; `TestALaterFileOfHoldingsEndsNoLink`.
