# A draft with a conditional question and an error made the console panic

**Found by** an independent test of version 4.0, in Chromium.

**Showed.** The Launch tab said "The console has stopped", and not what was wrong with the draft.

**Cause.** `propose` made the details from the request before it looked at the error, so from none. A condition then indexed a question that was not there. `proposeOnRoll` did the same.

**Fix.** Both return the error first.

**Test.** `TestADraftWithAConditionalQuestionIsToldOfItsError` panics without it.
