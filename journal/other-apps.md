# Reads by GET, the OpenAPI file, and keys as text

Version 1's API could be read only by POST, was described only by its `.proto` files, and showed a key in base64 where the commands showed hexadecimal.

**GET.** Connect has this already, for methods that are marked as having no side effects, so we did not add paths of our own such as `/polls/7.json`. The gateway's relay passes the query
on undecoded. Two things did not come free. Its own `GetJob` handler is built by hand, and had to be told. And a request was charged for the memory of its *body*, so a message in the query would have been
decoded for nothing; the query now counts as a body in JSON does. Answers say `no-store`, since reads are promised to be linearizable.

**OpenAPI.** We meant to pin `protoc-gen-connect-openapi`, and could not fetch it. `api/openapi` is a plugin of 200 lines on protobuf's own `protogen`. That also let
`POST /cast`, which is not an RPC, sit in the same file, and left out the calls between nodes. The file passed kin-openapi's validator once, by hand; no client has been generated from it. A test calls each GET that it lists.

**Keys.** The commands, the genesis, logs and pages all had hexadecimal already. The JSON API keeps base64, because that is protobuf's JSON for bytes. A codec of our own would break every
generated client, and the receipts and archives that hold those messages. [docs/api.md](../docs/api.md#calls) says so, and shows the conversion. So "one text form" is true of all but the API's JSON.

**The Go client** still returns `api`'s messages, and aliases of internal types. It is the audit's, the lab's and the console's library as well as a stranger's, and was in use by all of them on the day.
So the small API is a package in front of it, `polls`. It cannot yet quote, revoke, cancel or hand back a receipt; once it can, `client` can move to `internal/`.
