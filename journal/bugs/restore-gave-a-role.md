# A restore gave roles that nobody meant to give

**Found by** [a review](review-of-restores-and-decoders.md) of [dated decisions](restore-undid-decisions.md), on real consoles. Version 4.0's restore gave no role.

| How it showed | Cause | Fix |
|---|---|---|
| Another organisation's backup was restored twice. The second time its owners became owners here | The first restore kept the team, but took the account, so the backup then passed for this console's own | A restore that keeps the team also takes the dates of the backup's roles |
| Version 4.0 had moved a console without its team, and a leaver was not added again. An old backup made them an owner | Only an entry in the log marked a leaver | Whoever the log gave a role, and has none, counts as having left |
| Version 4.0 was run on a folder that this version had used, and took an owner off. The latest backup brought them to a new console, with an old quorum | That version does not write the table of decisions, which was believed over the store | Where the store differs from a decision on a role or a poll, the store is the later |

**Cost.** A team that version 4.0 left behind does not come back with a backup. Give the roles again.

**Tests.** `TestAnotherConsolesBackupGivesNoRoleTheSecondTimeEither`, `TestAnOldBackupBringsBackNobodyWhomVersion40LeftBehindInAMove`, `TestABackupHasWhatVersion40DecidedAfterThisOne`.
