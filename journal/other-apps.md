# Reads by GET, the OpenAPI file, and keys as text

Version 1's API could be read only by POST, was described only by its `.proto` files, and showed a key in base64 where the commands showed hexadecimal.

**GET.** Connect has this already, for methods that are marked as having no side effects, so we did not add paths of our own such as `/polls/7.json`. The gateway's relay passes the query
on undecoded. Two things did not come free. Its own `GetJob` handler is built by hand, and had to be told. And a request was charged for the memory of its *body*, so a message in the query would have been
decoded for nothing; the query now counts as a body in JSON does. Answers say `no-store`, since reads are promised to be linearizable.

**OpenAPI.** We meant to pin `protoc-gen-connect-openapi`, and could not fetch it. `api/openapi` is a plugin of 200 lines on protobuf's own `protogen`. That also let
`POST /cast`, which is not an RPC, sit in the same file, and left out the calls between nodes. The file passed kin-openapi's validator once, by hand; no client has been generated from it. A test calls each GET that it lists.

**Keys.** The commands, the genesis, logs and pages all had hexadecimal already, and the JSON API had protobuf's base64. We first left it so, with a conversion in the docs: three commands in a pipe, to ask for one's own balance.

| Option | Why not |
|---|---|
| Make the fields strings | 32 more bytes for each key in every binary message and leaf, and a new signed format |
| All bytes in hexadecimal | half as much again for ballots and for a poll's key, which a phone fetches as JSON |
| Whatever is 32 bytes long | 64 digits are also the base64 of 48 bytes, so a reader could not tell |

So the form goes by the field's name (`api.IsHex`), and covers keys, the network's id and a ballot's fingerprint. The third row's ambiguity made it short: a field holds those 48 bytes while protojson writes or reads it,
so we have no JSON parser of our own. The binary codec is untouched. The price is that a client generated from the `.proto` files must use the binary encoding; one that sends base64 is told what is wanted.
One place was missed, the gateway's own key in the voting page, and the browser's test of a tunnel found it.

**The Go client.** The audit's, the lab's and the console's library has 60 calls, many with raw messages. It is now `internal/net/client`, and the public `client` has types of its own. `audit` takes either, through an interface
with a hidden method; a second, public copy of its API would have been a hundred lines that only repeat. `examples/members` had been importing what an outsider could not, so a test now forbids that.
