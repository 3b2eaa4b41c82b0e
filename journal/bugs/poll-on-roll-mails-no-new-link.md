# Links that were sent from a roll's poll were never followed by new ones

**Found by** a tester of version 4.0.

**Showed.** The invitations went out from the tab of a standing roll's poll. A member whose link was replaced, a joiner and a proxy's holder were then never mailed.

**Cause.** Only the roll and its elections queued new links.

**Fix.** Each open poll that is inviting does too, unless the roll itself sends them.

**Cost.** A member of two such polls gets two messages.

**Test.** `TestNewLinksFollowInvitationsThatWentFromARollsPoll` in `internal/organiser`.
