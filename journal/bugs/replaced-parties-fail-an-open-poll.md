# Two parties that were replaced in turn left a poll that could not be counted

**Found by** a tester of version 4.0. It is open.

**Showed.** Of four parties, two that sat on an open poll's committee were replaced in turn. Each switched its machine off once `party admit` said that all were level. The poll had six receipts, and failed as `DecryptionTimeout`. With the leavers' machines on, it completed.

**Cause.** A handover passes on a keeper's seat, but not its operator's seats on committees. Neither the commands nor the guide said so.

**Done.** Before a party signs, `party admit` counts the open polls that the leaver's operator sits on, and names those that the parties who stay are too few to count. The guide has a leaver keep its nodes running until then. That is only a warning, and the poll still fails if they stop.

**Options not taken.** To refuse such a replacement would block the repair of a network whose party is lost or stolen, for as long as its longest poll. The fix is to deal a poll's key again to a new committee. That needs a new edition of the rules, and was not tried.

**Tests.** `TestAReplacementNamesThePollsThatThoseWhoStayCannotCount` in `cli/party`. `TestBugAPollFailsOnceTwoOfItsPartiesHaveBeenReplacedAndSwitchedOff` in `deploy` shows what is open.
