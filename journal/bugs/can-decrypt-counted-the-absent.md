# `can_decrypt` counted members who were away

- **Found by** a review of the organiser's tools, and shown by an independent test.
- **How it showed.** With a committee switched off, `poll show --json` said that all could decrypt, while its text said that none was present.
- **Cause.** [The text's mend](absent-members-shown-as-able.md) added the field `present`, and left the older one counting only lost keys.
- **Fix.** Both leave out those who are known to be away.
- **Cost.** None.
- **Test.** `TestMembersWhoAreAwayAreNotCountedAsAbleToDecrypt`.
