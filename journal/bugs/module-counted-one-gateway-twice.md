# The module took one gateway under two names for two witnesses

**Showed.** By reading. A page that was served under a second name of a gateway asked that name and the listed one. If the gateway lied, a counted voter was told that there was no receipt, and no other was asked.

**Cause.** A read counted addresses.

**Fix.** It counts the keys that the genesis and the poll's record list. Any other address is no witness, unless every address says the same.

**Cost.** A client that reaches its gateways only by unlisted addresses, with no `reachAt`, waits 5 s for a refusal, and has it as one gateway's word.

**Test.** "one gateway under two names is one witness", in `go test ./web/moduletest -run TestGatewaysThatHangOrLie`.
