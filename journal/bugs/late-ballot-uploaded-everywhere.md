# A ballot that was late at several gateways was uploaded again to all of them

**Showed.** By reading, after uploads seemed to have risen in a rush. There a voter has tried every gateway before the first says "in line". Each of the others that said "late" was then sent the ballot again with its ticket, and put it in line.

**Cause.** Each late attempt expired by itself, however many gateways had the ballot in line.

**Fix.** A late attempt is sent again only while fewer than two gateways have the ballot in line, or are being sent it with a ticket. If one of those fails or says "late", the next is sent it. Go and JavaScript do the same.

**Cost.** If that second gateway is silent too, a third is shown the ticket only when that attempt has had its time. In the story with four gateways, 7 uploads became 5. No rush was measured.

**Test.** `go test ./internal/net/voter -run TestStories`, the two stories that begin "late at three". Their vectors check the module.
