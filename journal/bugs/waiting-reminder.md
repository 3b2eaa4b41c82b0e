# A waiting `poll remind` sent revoked links, missed votes, and hung later commands if it was killed

**Showed.** While `poll remind --at` waited, `poll invite` was refused, and the reminder then went to a replaced address. A voter who was added and
voted meanwhile stayed "not voted". After a kill, `poll invite` never ended.

**Cause.** The command read the register once, held the desk for the whole wait, and left its reminder there unless it ended in good order. The desk
never read a batch twice.

**Fix.** It checks its time and text, shuts the desk, waits, and then opens the desk and the register afresh, trying again while either the desk is in
use or the network is out of reach. Each command drops reminders that were left, and follows the register while it sends. A new voter makes the desk
read the batches again.

**Cost.** The batches are read once more after each `poll issue`.

**Test.** For crowded machines the first pauses the reminder in place of racing it, and the second allows two minutes for what would hang two hours.

    go test ./internal/cli -run 'TestBugAWaitingReminderSends|TestBugOrganiserInviteHangs|TestBugOrganiserVoteOfAnAddedVoter|TestAVoterWhoIsAdoptedLate'
