# A restore forgot the links that had been replaced since the backup

**Showed.** A link was replaced for a corrected address, and an earlier backup restored on the same console. It then let the corrected address be
added as a new voter, with a second link. For the voter it had only the revoked link, at the wrong address, and refused to replace that.

**Cause.** A restore kept the voters who had been added since, and not those who had been moved to a new number.

**Fix.** It keeps every voter who holds a spare number, with that number and their address.

**Cost.** None. A console on another computer cannot know the corrected address, and [asks for it](missed-replacement-gave-a-second-pass.md).

**Test.** Two tests needed a desk that does not know of a replacement. They now restore on another desk, and check what they did before:
`TestDesk/a_restored_desk_gives_nobody_two_links` and `TestOneGatewayGivesAnAddedVoterAnothersLink`.

    go test ./internal/organiser -run TestARestoreKeepsTheLinksThatWereReplacedSince
