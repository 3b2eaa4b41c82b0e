# Callbacks

A firm's backend had to keep asking whether a poll had ended.

| Matter | Chosen | Not chosen |
|---|---|---|
| Who calls | The organiser's own program | A node, which anybody could then aim at any address, and which would have to hold the secret |
| The signature | Standard Webhooks' HMAC, which has libraries in most languages | HTTP Message Signatures, which has far more to agree on. Its own Ed25519 form, which its Go library lacks |
| The body | The poll and its outcome | The result: the command, Go and JavaScript each lay that out in their own way, and the receiver can check it for itself |
| The ID | Made of the network, poll and outcome | A random one, which every sender would have to store before its first try |
| Where it is set | Once for a console; for each run of `poll notify` | In a poll's file: `poll create` ends long before the poll does |

With such an ID the ledger is the queue. The command and the libraries keep nothing, and the console only notes which ID was taken.
It refuses to delete a poll whose call is owed.

From a console's start to the call took 3 to 5 ms, for a cancelled poll of 10 voters or of 50,000 (`TestTimesOfMailSigninAndCallback`). A running console looks every two seconds, for the end and then for the call.
