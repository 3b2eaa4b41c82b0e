# A team at one console: roles, the log and attendance

**The problem.** In a trial, one person cast 3,564 ballots from "Save the links", and neither the audit nor the report showed that export. A deputy could be given only a backup, which is everything. A meeting had no attendance.

## Who may call what

| Option | |
|---|---|
| A check at the top of each handler | One that is forgotten is open |
| A table of rights beside the table of routes | The two drift, and three people were adding routes that day |
| **A route is made only by a function that takes its right** | Handlers are no longer `http.Handler`s, so none can be mounted bare. The zero right is nobody's |

That guards the door, but a new route with too weak a right could still call `Desk.Link`. So a `Desk` is now a view in somebody's hands (`As`), and the console's own has no right. Links leave only by `handOut`, and rolls change only by `beginChange`. Each checks the role again, and logs. A test reads the source for any other use of the functions that make a link.

Less plain roads that we found by listing who sees a link:

- **The mail server** sees them all, so it is the owner's, and its name is logged.
- **The wording** can put another site before `{link}`. It is logged whole.
- **A refusal** by a spam filter can quote the link, and the list of voters shows refusals to the help desk. It is now cut out.
- **Saying where another copy sent a link** sets an address, and counts as sent elsewhere.
- **Deleting a poll** erases the log's names, so a deputy cannot.
- **`--link-to`** is logged at each start.

## Sessions

The local console keeps its token out of cookies, which ignore ports. A shared one has a host of its own, and a session must come back from the provider without passing through an address, so it uses a `__Host-` cookie. It still wants a header, and a file still wants a ticket, now keyed by the session.

A signed cookie would need no table, but could not be ended. Sessions in memory would sign the room's screen out at each restart. So their digests are in the store, and the role is read at each request. The team is not restored from a backup, which would let leavers back in. `--owner` holds only while there is none, or a unit file would do the same.

## The log

| Option | |
|---|---|
| An entry after each action | A crash between the two hides an export |
| Every action's own transaction | Some 25 methods to change, and a write to the network has no transaction |
| **Links, rolls, roles and check-ins in their own transaction or before the link is made. All else before it begins** | A failure gets a second entry. A crash can only overstate |

A change of a roll is logged when it is stored, since the console then finishes it unasked. If the network refuses it, a second entry takes the counts back.

**A restore** would have been the way to erase an export. Keeping the longer log fails once two copies have both gone on. So the entries are a set, and the restore's entry follows the last of each, as a merge does in Git.

**Names** would have outlived a deleted roll. The chain has only a salted digest of them, so they can be erased.

Each report and each look at the log checks all of it. That took 3.8 s for 100,000 entries on a crowded machine, which is twenty meetings of 5,000. It is read in batches, so nothing else waits. A remembered prefix would be faster, and would miss a change to it.

Signing the log would add nothing, since its key would lie beside it. Putting its digest on the ledger would stop a rewrite, but not a link that is made outside the console, which is the easier cheat. We did neither.

## Two editors

Before, a stale save was refused, and the person had to copy their text by hand. A merge needs what the page began from.

| Option | |
|---|---|
| The page merges | Its JSON differs from the store's in empty fields, so equal questions look changed |
| The console keeps old versions | Lost at a restart, or pushed out by the other's typing |
| **The version is a digest of each field and each question** | No state. It grows by 9 bytes a question |

A question is merged whole, and found by its digest. Merging its fields by position would put one person's tick on another question, after the other had deleted one.

## Attendance

A majority of those present is measured when voting opens, since it is signed into the request. Ballots from those who come later raise it only once all the ballots outweigh it. The meeting's quorum is kept apart from a motion's, which counts votes cast: with 55% present and 45% voting, one is met and the other is not.

The screen asked the console four times a second, but the console read each poll only every two seconds, in turn. It now reads those on the floor five times a second, while a screen is asking.

`HEAVY=1 go test ./web/browsertest -v -run TestTimesOfTheRoom -meeting-size 5000 -meeting-turnout 3000`. The console, Chromium, the voters, the ledger, a gateway and three operators shared three cores of a crowded machine. Each column is one run. Voters cast ballots that were made beforehand, 50 a second, and held no page open.

| How far the screen was behind, in ms | Toy profile | Standard |
|---|--:|--:|
| A check-in: median; worst of 3,000 | 134; 287 | 141; 449 |
| A receipt: median; worst of 3,000 | 247; 462 | 250; 474 |
| The close | 282 | 318 |
| The chair's asking for that, which gives voters three seconds | 3,617 | 3,633 |
