# One replica took over an honest gateway's voting page

**Showed.** A replica answered a path under the ledger's service with HTML and a service worker. From then on it wrote that browser's voting
page, took a pass and voted with it.

**Cause.** The relay passed on any path, and copied the replica's status, headers and body.

**Fix.** The relay now implements the ledger's service: it decodes each call, makes a new one, and encodes the answer itself. So there is no
path, header or byte that is not a message of the API. Every answer of the API also has `nosniff` and a sandbox policy.

**Cost.** Each relayed message is decoded and encoded once more, and the gateway makes the JSON. In one siege of each build on three cores, with version 2.1's other
fixes, a gateway used 73 s of processor time against 71, and peaked at 1,069 MiB against 857. On so few cores both builds failed the
siege's limit on a receipt's p99, at 3.1 s and 3.3 s. A worker that was
installed before stays in its browser.

**Test.** `go test ./web/browsertest -run TestOneReplicaTakesOverAnHonestGatewaysVotingPage`, and `go test ./internal/node/gateway -run
TestAReplicaChoosesNoHeaderAndServesNoPage`
