# Members were dropped from a roll, and subtotals got passes

**Found by.** Independent tests of plain use, of suspected bugs and of the clients.

**Showed.** A workbook of three sheets gave 20 passes for 60 members, and two ditto marks 6 for 20. Five subtotals in Czech doubled a roll's weight, so a unanimous motion missed its quorum. After the first mend, stray quotes still swallowed rows if one had a cell more or fewer.

**Cause.** Other sheets and totals were known only by lists of words. To a CSV reader, all between two quotes is one cell.

**Fix.** A sheet is doubted if it repeats a heading, or is a table of the same width. A row with no address is doubted if it weighs as much as its block, whatever it is called. A cell of several lines is refused if it has an address in the column of addresses, or lines that are split about as the rows are.

**Cost.** An unknown word for a subtotal goes unseen where the weights could be [chance](sound-rolls-were-refused.md). Of 700 random files with stray quotes, none lost a member. Of 700 sound ones with awkward notes, 3 were refused: each had lines like `12,5` beside a column of numbers.

**Test.** `TestNobodyIsDroppedOrMadeUpInSilence`, `TestStrayQuotesSwallowNoRowOfAnyWidth`
