# One core for changing a roll, one owner of the SQL, and one way to pay

**Problem.** A review of version 3.1's layout counted 182 methods on `organiser.Desk`, SQL in 31 of its files, and 207 of 583 references between those files running backwards.
A poll's own roll and a standing roll had an engine each, so each rule was written twice: namesakes, taken addresses, room and exposed weights. The two had [drifted apart](bugs/one-person-got-two-links.md) before.
Saving a write, sending it until its fate is known and signing anew was written three times: for a command's files, a console's launch, and a roll's change. The review had counted two.
Elections, proxies and consoles with several users would each have had to change every copy.

## The roll

| Option | Outcome |
|---|---|
| Make a poll's own roll a standing roll with one poll, on the ledger too | Dropped. Open polls have a digest of another form, and those of version 2 give a new link a new number. Both must go on working, so this would have been a third engine |
| Store every unfinished change as an `Amendment` | Dropped. An `Issuing` is in register files that people carry between machines, and version 2's polls need it anyway. It would have added a migration, and deleted no type |
| One request and one set of rules, with two ways to tell that a store is old, and the two stored forms as they are | **Chosen** |

`rollchange` reads the members once, turns a request into members as they were and will be, and checks that list. For the checks, a poll's own roll is a roll with one open poll.
The desk has one way to begin a change and one to settle it, where it had two of each. Nothing stored changed, and a request's JSON is pinned by a test, since a command knows its unfinished change by that digest.

The engines had asked their questions in different orders. Checking groups first, as the standing one did, failed a script that expects a newcomer who is too heavy to be told that. So room comes first. On a standing roll it now comes before the question about exposed weights, so nobody consents to a change that is then refused.

The Go library's standing rolls are not planned here. Their caller keeps the list, so they have no names, addresses or old copies to check. The two rules that are the same, on room and on exposed weights, are `organising.Size.Fits` and `organising.Crowds`, which both call.

What is planned next has one place each:

| Feature | Where |
|---|---|
| Member numbers | `Request.keys` and `draft.listed` find members by `Key`. `checkNewcomers` is what a number makes needless |
| Moving between constituencies | A renewal with a group. The rule against it goes in checks.go, and needs who has voted in each `OpenPoll` |
| Proxies | A field of the request, and a step in edit.go that calls `reissue`, which keeps the number |
| Striking off for paper | Like leaving, but for some polls only, so the ledger needs a rule first |

## The store

`store` gives each table a small type with named queries, and no caller passes it SQL. `Store.Transact` lends the same types for one transaction.
Keeping a poll's record opaque to the store was dropped, since the outbox, a restore and the migration of format 1 all read it.
Other packages' tests still age messages and fail writes by SQL, through `TestingOnlyDB`.

The move was made by a script, so that it could be made again on top of other work. One of its patterns turned `%d.zip` into `%a.zip`, which `go vet` caught. Comparing every string and comment before and after found no other.

## Paying

`payment.Once` has the loop, and a `Note` says where the write is kept. The callers differ in one decision, which stays theirs: after a refusal for good, a command signs anew, a roll's change does so only if the write had expired, and a console makes a draft again.
Moving the command's files into SQLite was dropped. A transfer has no register, and the notes and references that 3.0 and 3.1 left must still be found where they are.
