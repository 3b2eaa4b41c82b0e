# A draft in two tabs lost one tab's questions

**Showed.** A question was added in one tab, and the title edited in the other. The question was gone.

**Cause.** A page saves the whole plan, as it loaded it. So it does with the roll's columns, the messages and the mail settings.

**Fix.** Each of the four is read with a digest, and saved only over that. So is a new file of voters, which replaces the columns. The tab that is out of date keeps what was typed, and says that it is not saved. A digest needs nothing stored, and also notices a restore.
Merging was turned down: questions have no identity but their place, so two edits of the list cannot be merged safely.

**Cost.** The refused change must be typed again after a reload.

**Test.** `go test ./web/browsertest -run TestASecondTab`.
