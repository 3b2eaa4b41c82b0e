# Edition 5: its formats, and why it is off

Several people build on edition 5 at once, so its number and its fields land before its rules are whole.

## How it is off

`rules.LatestEdition` stays 4. That is what every node reports, so no network goes on to edition 5, and
`genesis.NewEdition` stays 4, so no command founds one in it. A test founds one by setting the genesis's edition.
To play an upgrade on processes, `trial.BuildNextEdition` builds the product with `LatestEdition` raised.
**To turn it on,** raise both constants, and delete `latestBegun` and the draft's case in `State.Halted`.

| Option | Verdict |
|---|---|
| A flag or an environment variable | A switch in the product, with which a keeper could begin rules that will change |
| A build tag | The usual tests would never play it |
| Run edition 5 whenever the log begins it | If a later build began the finished edition, a replica of this one would run the draft beside it, and go astray where it should stop |
| **Run it only in a network that was founded in it** | **Chosen** |

Its fields are numbered from 300 in older messages, and an earlier edition takes a command that has one for a tick, as 3.1 does.
That test now runs on every command of edition 4, so it visits only the fields that can lead to such a number, and never a bundle's rows.

## How a poll shows its edition

Some rules hold only for polls requested under edition 5, so an auditor must be able to prove that of one. Yet tools of 3.1 must go on working with every poll that 3.1 could have requested.

| Option | Verdict |
|---|---|
| A field of `Requested` | My first guess. Both audits of 3.1 compare the archive's record with the leaves, and read its JSON strictly, so they would fault every poll |
| A field of the request | A requester of 3.1 would never set it, so its polls would keep the old rules |
| The `Edition` leaf, in the archive | A gateway could leave it out, and nothing would show that |
| `Sealed.count_edition` | 3.1 knows it, but it comes too late for gateways and voters |
| **`Event.job_edition`, beside the request in its leaf** | **Chosen.** Every proof of the poll has it, and 3.1 passes over what it does not know in an `Event` |

Records carry it as `Job.edition`, but for an archive's `poll.json`.

## Rules that are built

- [A replaced or withdrawn pass changes no vote](bugs/ended-link-changes-its-vote.md).
- [The seal counts the ballots that the cap kept out](bugs/turned-away-with-no-warning.md).
- **An extension extends the promise.** A poll that names no earliest close closes early only once everybody has voted. That used to mean "before the close in the request", so after an extension, and once the first close had passed, it could be closed at any time.
- **A poll can be set aside** while it is open and short of its minimum, if its request has `may_set_aside`. Such a poll could be neither closed nor cancelled, so two late votes could carry a motion that the meeting had left behind.
  It is sealed first, since only a seal proves to a voter that a ballot was not taken, and then fails as `Cancelled`. It is a choice of the request because 3.1's audits fault a poll that was cancelled after a ballot.
  Asking also that its earliest close has passed was rejected: that refusal would not last, and a poll with no ballots can be cancelled at any time too.
