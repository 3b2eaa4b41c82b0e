# A row of totals got a pass

**Showed.** A roll that ended in "Total shares" or "Summe" was read with no remark, and that row got a pass that weighed as much as everybody's.

**Found by** the tester u-clients, as a lead.

**Cause.** Only the bare words "total", "subtotal" and "sum" were known.

**Fix.** A row with no address is refused if its label says only "total" and of what, in one of several languages, and it weighs over 1. So is one that has such a word, and weighs what the rows above it do.
Any other with such a word, and a last row that weighs what all the others do, may be a real member. These are read, and pointed out by `roll check`, by the commands that issue passes, and by the console's import and review.

**Cost.** "Suma", "Soma" and "Summa" are also names, so such a row is refused only if it weighs what the rows above it do, and over 1. A member of whom that is true needs an address, and a lost register cannot be made again from a roll that has such a row. (At first any weight was refused, which the tester v-clients found.) The commands point a doubtful row out only as they write the passes, so run `roll check` first.
A row with a label in another language is not noticed if it is a subtotal, or if the roll has no weights.

**Test.**

    go test ./internal/organiser/roll -run 'TestNothingIsGuessed|TestARowThatMayBeTotals'
