# A homeowners' meeting, held by somebody who built none of it

**Question.** Do [roles](a-team.md), [proxies](proxies.md) and attendance give right figures, and keep links where the log can count them?

## The meeting

A `devnet` with the standard profile, three replicas, two gateways and seven operators. The console was shared over HTTPS, with `oidc-provider`, an owner, a deputy, a help desk and a scrutineer, each in Chromium. Every link was taken from the mail.
The roll had 120 units weighing 99.83, twelve of them one company's. Four holders voted in browsers, one with twelve votes that differed. The rest used `vote`. The separate count was a script that added the file's weights.

| Motion | Fault, while holders cast | For, against, abstain, in both counts | Outcome |
|---|---|---|---|
| Over half of the roll, with an advance vote from a later giver | none | 20.62, 4.78, 4.94 | not carried |
| Two thirds of the 31.43 present | a gateway and the console killed | 21.59, 4.88, 3.87 | carried |
| More for than against, locked | the leader killed, the gateway still dead | 21.70, 2.70, 5.94 | carried |
| Three quarters of those present, after the fixes | the console killed | 23.00, 3.63, 3.71 | not carried |

Attendance was 38 units and 31.43 in both counts. The log ended with 3 links shown, 131 exported, 43 replaced and 23 sent elsewhere, as were.
Seven dead links were tried in each motion, and none counted: givers' old ones, a withdrawn proxy, and the links and proxies of a holder who was given another address and of one who left. Once, with a gateway dead, `vote` called such a refusal unproved and exited with 4. That did not recur.

## Roles

Each of 91 routes was asked, on a roll and on the locked motion, by the help desk, the scrutineer and a stranger, and the owner's routes by the deputy: 566 requests. Each was refused or served as its right says. No answer had a link or a secret, and the help desk's had no locked figure.
Also refused were another's ticket, a ticket after a demotion, a leaver's session even once they were added again, a second account with the same address, and requests from another origin.
Of three saves at once, two were merged and the one that clashed was told. A restore of an older backup kept the later proxies and the log's counts.

## What was wrong

| Fault | Fix |
|---|---|
| A deputy could word a message `https://other.example/?to={link}`. One tap on its plain text then gave that site the link, with nothing counted | A link always begins after a space or a line. Refusing such wording would have missed `{title}{link}`, and wording that is already stored |
| A holder with no contest of their own was told "No poll is open", while the giver had one. One who had voted was not led to a later proxy's contests | The page sorts a roll's polls for every member whose vote the link casts. It does so once for each group, where it did for each giver |
| Such holders got no invitation to the election, and no reminder | Mail goes to whoever has a vote due, their own or a proxy |
| A deputy could change a member's weight, and the log said only "gets a new link" | It gives both weights |
| Of a giver who had voted, the holder read "If it was not you who voted, tell the organiser" | Words of its own, translated by a model |
| The desk's column of names broke addresses in two | It is wider |

## Still open

**With commands alone, a proxy outlasts `--until` in polls that are open.** The ledger has no expiry for a link, and no command runs at that time. An expiry in the pass needs a new rule and both audits. Refusing a proxy while any poll closes after the meeting would shut out a motion with advance votes, which is given a late close and closed by hand. It has since been [mended with that rule](proxies.md#the-end).

Wording can still ask a member to paste their link somewhere, and a mail program that joins the words between `<` and `>` into one address would undo the space. None was tried. The log keeps only the first 4,000 characters of a wording.
