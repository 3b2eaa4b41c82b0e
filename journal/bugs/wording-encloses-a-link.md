# A wording could make a link part of another address

**Found by** a reading of version 4.0, after [a homeowners' meeting](../a-homeowners-meeting.md).

**Showed.** A deputy could word mail as `<https://other/?to= {link}>`. A mail program that joins all between `<` and `>` into one address would hand that site each link, with nothing counted. The log kept only the first 4,000 characters of a wording, so it need not show that.

**Cause.** Only a space set a link apart, and RFC 3986 tells programs to drop spaces between such marks.

**Fix.** In the plain text and the subject, once names and columns are filled in, a `<` or a straight quote that is open at a link is replaced by a likeness if an address may have begun since. The log has each wording whole.

**Cost.** Now and then an innocent straight quote becomes a single one. No real mail program was tried. A wording can still ask members to send their links away, which the log shows.

**Tests.** `TestNoMarksEncloseALinkInAnotherAddress` in `organiser/outbox`, and `TestTheLogHasAllOfALongWording` in `internal/organiser`.
