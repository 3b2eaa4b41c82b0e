# Invitations promised a secrecy that rankings lack

- **Found by** an independent test of the pages.
- **How it showed.** Messages and letters for a transferable vote said "only the totals are opened".
- **Cause.** The words were fixed before the questions were known.
- **Fix.** That phrase is replaced as each message is made, so stored wordings are mended too. A standing roll's messages name the exception.
- **Cost.** None.
- **Test.** `TestAnInvitationToRankSaysThatRankingsArePublished`.
