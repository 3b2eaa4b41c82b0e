# Junk tickets took a voter's two places, and a gateway's processors

**Showed.** By reading. A lying gateway that gave a new ticket after each reload of the page had both places, and an honest gateway's ticket was dropped. And any stranger could have two signatures checked for a request with no body.

**Cause.** Who had given a ticket was forgotten with the casting. Tickets were checked before any limit was charged.

**Fix.** A ticket is saved after its giver's number, and each giver has one place. Checking a ticket ahead of its ballot has a rate; past that, it is checked once the ballot has come.

**Cost.** A slow upload from an address that floods a gateway with tickets may not be waited for.

**Test.** `go test ./internal/net/client ./internal/node/gateway -run 'TestALiarsTicketsTakeOnePlace|TestAStrangerPaysForTheTickets'`, and "a liar's tickets take one place" in `web/moduletest/gateways.test.js`.
