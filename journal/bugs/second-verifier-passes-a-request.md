# The second verifier passed requests that the ledger must refuse

**Showed.** A request with groups and a minimum of one ballot, signed by its organiser and logged by Q replicas, was `faulty` to Go and `ok` to the JavaScript. So were six others, such as a roll beyond `max_voters`.

**Cause.** It checked only what the cryptography admits. The archives with one field changed hid that: their requests were also unsigned, so both verifiers said `faulty`, and only that was compared.

**Fix.** It checks the request's numbers as the ledger does, and [the list of checks](../../docs/archives.md) has them. After a later review it checks the texts, labels and own gateways too, and after another the form of their URLs and addresses. On 300,000 random ones of each, the two verifiers' rules agreed.

**Cost.** None.

**Test.** `go test ./audit -run 'TestAudit$'`, in which 21 new archives of "every ending" differ without the fix.
