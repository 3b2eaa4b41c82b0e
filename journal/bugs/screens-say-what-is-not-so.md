# A paragraph was left out of invitations, and screens said what was not so

**Showed.** An organiser's paragraph with `{closes}` and `{contact}` was dropped from a poll with no contact. A replacement that never began seemed to be pending. The preview had an old close, and abandoned wording came back.
A number field read "1 2" as 12, moving an option up joined it to a tie, and searches missed accents and Greek. One who may change their vote could not be sent their link.

**Found by** an independent test of the pages in Chromium.

**Cause.** Each had its own. The rule for the default paragraphs was applied to all, and a ranking's ties belonged to places, not options.

**Fix.** Only default paragraphs are left out. A change that was not stored says so. A move changes no other two options' order. Searches share one folding.
A restore names the polls that it drops, one draft's conflict blocks no other, and an archive is not handed out between a release and its saving.

**Cost.** A translated paragraph about the second link is sent even where there is only one gateway.

**Test.** `TestTheConsoleSaysWhatIsSo` in internal/organiser, and `TestFieldsAndSearchesTakeWhatWasMeant` and `TestOneDraftHoldsUpNoOtherAndARestoreNamesWhatItDrops` in web/browsertest.
