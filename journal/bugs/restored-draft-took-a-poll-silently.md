# After a restore, launching an edited draft gave the earlier poll without a word

**Showed.** A draft was launched, a backup that had it as a draft was restored, and the organiser added a candidate and launched it. The console took the earlier poll, with its old options and closing time, and said nothing.

**Found by** the tester u-clients (its second find).

**Cause.** A draft's poll is known by its registrar, which follows from the draft and its roll. Taking that poll is right, since it is paid for and its links may be out.

**Fix.** Whenever a launch takes an earlier poll, a notice says so, and how to use the changes.

**Cost.** The notice comes even if nothing was changed.

**Test.** `go test ./internal/organiser -run 'TestDesk/a_restored_draft_says'` fails without the fix.
