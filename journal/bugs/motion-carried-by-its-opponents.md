# A motion was carried by 1 to 4

**Found by.** An independent test of plain use, and one of the clients for JavaScript.

**Showed.** With the options For, Abstain, Against, one vote for and four against carried. The audit passed. After the first mend the module still took that order, and the command took "Against the sale" in first place.

**Cause.** Options count by their places, and any three texts were taken.

**Fix.** Go and JavaScript refuse the usual words out of place, in some twenty languages, and an option that is given twice. For other words, the command and the console show each side before paying. Counting by the words was rejected, since old polls would change their winners.

**Cost.** A side in favour whose text begins with "Against" must be reworded.

**Test.** `TestAMotionInAnotherOrderIsRefusedAsInGo`
