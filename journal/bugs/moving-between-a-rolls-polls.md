# Moving between a roll's polls left things behind

**Found by.** Meetings in Chromium, on real processes, once such a move no longer loaded the page again.

| Showed | Cause | Fix |
|---|---|---|
| A voter cast a change while their last ballot could not be fetched, and pressed Back to the list. It was counted. Its poll then said "Your vote has not been changed yet", and the tab still had the answers | A booth that is left goes on sending, but no longer writes to the tab's storage | A ballot that only this page has stays in view |
| A voter whose ballot was on its way as the chair set the motion aside was never taken to the next one | The news that a ballot did not count holds the page | Not in a poll that was cancelled, where none counts |
| A removed member who had just been refused a change was shown the next motion's form | Only a refused first vote told the list of polls | A refused change does too |
| A link that was escaped whole greeted "Zo%C3%AB%20Berg" | Only its `&` and `=` were decoded | It is decoded until the `&` after the pass is bare |

For the first, stopping the change would have lost it unseen. Letting the old booth clear the storage would leave two booths making one change, if the voter came back in time.

**Tests.** `TestMovingBetweenARollsPolls`, `TestAMeetingOnOddDevices`.
