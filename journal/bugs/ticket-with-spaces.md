# A liar's ticket could crowd the honest one out of a second run of `vote`

**Showed.** By reading, and then in a test. A ticket `junk 1:more` was saved as one and read back as two. Only two are sent, so the honest gateway's was not.
After the close, and with that gateway down, a ballot that had come in time would have been late.

**Cause.** The file has a ticket to a line, and was split at every space.

**Fix.** It is split at the ends of lines, which no header can hold.

**Cost.** None.

**Test.** `go test ./internal/cli -run TestALiarsTicketIsSavedAsOne`, which fails without the fix.
