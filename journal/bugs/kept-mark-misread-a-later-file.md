# A kept decimal mark divided a later file's weights by a thousand

**Showed.** On real processes, before version 4 was released. A standing roll was made from an English file with `"1,200"` and `--decimal-mark point`. `roll add` of a German one, with semicolons and the weight `1.000`, gave that member a weight of 1, and no warning. Version 3.1 refused that file.

**Cause.** The register kept the mark, which had been stated of one file, and applied it to every later one.

**Options.**

- Keep no mark. That is safest, and asks a roll's organiser the same question each month.
- Keep it only for files with the same separator. This was chosen. A spreadsheet takes both from the locale: it saves with semicolons where the comma is the decimal mark. The separator is no evidence of what a mark is. It can only cause the question to be asked again.

**Left.** A tool that writes the same separator in every locale is not told apart. The command prints the file's total weight.

**Test.** `readings.txtar` in internal/cli.
