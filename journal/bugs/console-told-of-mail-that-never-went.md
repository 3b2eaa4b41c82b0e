# The console told of mail that never went

**Showed.** After a reminder, "Send 5 invitations" sent none and showed "5 of 5 sent". Held reminders lowered that count. A reminder for last year went at once, and was listed under that date. Mail was "on its way" while sending was paused, or to a voter who had voted.

**Cause.** Both queuing and counting went by each voter's latest message, of either kind. "Now" was sent as a time, so a past one had to be taken. The page worded its news without asking.

**Fix.** A link is invited unless it has had an invitation, and a reminder that still waits gives way to that. Invitations and reminders are counted apart. "Now" is a reminder with no time, a past time is refused, in `poll remind` too, and the list has the time of queuing. The page says that mail is waiting, and why. Sending again to one who has voted is refused.

**Cost.** One more query for each look at a poll.

**Test.** `go test ./web/browsertest -run TestTheConsoleTellsOnly`, `go test ./internal/organiser -run TestAWaitingReminderGivesWay` and `go test ./internal/cli -run TestScripts/invite`.
