# A conditional question's result counted those who were never asked as blank

**Found by.** An independent test of version 4.0.

**Showed.** Those whom a question skipped were its "(blank)", and were in its percentages. No output mentioned the condition.

**Cause.** A skipped question is cast as a blank one, and a result was laid out without the poll's details, which have the conditions.

**Fix.** A result with a question that could be skipped is read with its conditions. Every output names them, and the percentages, the blank and "no answer" are of those who were asked. That weight is the earlier question's totals, if there is one condition and nobody could meet it twice. Otherwise totals cannot show it: the figures are then of those who answered, the output says so, and there is no blank. The counts, the log and the archive are unchanged.

**Cost.** One more fetch for such a result. In JSON, `blank` is smaller or missing, and `asked` is new.

**What is left.** If the details cannot be had, as after the retention, the result is laid out as before. The JavaScript library gives this through `Presentation.resultIn`. The Go library gives only totals, with no blank or percentage.

**Test.** `TestAResultLeavesOutThoseWhoWereNotAsked`, which holds the pages' CSV to the command's.
