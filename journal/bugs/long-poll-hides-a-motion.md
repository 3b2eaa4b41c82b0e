# A long poll hid a motion from members, and a withdrawn link seemed to work

**Showed.** With a poll of a week on their pages, nobody saw a motion, even after a reload. A withdrawn link read "Your link can vote", or showed the receipt of the link that had replaced it.

**Found by** an independent test of the pages in Chromium.

**Cause.** The hall waited for the voter to finish, and said nothing meanwhile. Its list never read the roll, and a receipt was matched by its voter number alone.

**Fix.** Every other poll that awaits the vote is named on a button that stays in view. An untouched form gives way to a poll that opens and closes sooner. The list reads the roll, and a receipt of a later generation means "withdrawn".

**Cost.** A page that shows the list fetches its roll's changes once.

**Test.** `go test ./web/browsertest -run TestAStandingLinkTellsWhatItCanVoteIn`.
