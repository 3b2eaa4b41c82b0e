# Proxies

**Problem.** A general meeting cannot be held unless one member can vote for others, and no vote may count twice.

| Option | Outcome |
|---|---|
| Add the giver's weight to the holder's | Dropped. The holder could not vote two ways, and a sum of public weights shows votes |
| Send the holder the giver's present link | Dropped. Both could use it, and it could not be taken back |
| The giver's own number at a new generation | **Chosen.** The ledger counts the number once, as for any replaced link |

A link changes hands only with a new generation. So replacing a holder's link reissues their proxies, and a holder who leaves gives them back.
The holder's link carries each proxy after its `#`, so the page needs no lookup, and the network does not learn from it who holds what. Ballots cast together may still suggest that. A letter has three proxies to a QR code, to keep it readable.

`--withdraw` and `--end` say what to do. `--open-polls-too` is off because a proxy would otherwise give its holder a vote in a poll that the giver did not mean.

A holder must be a member, since the cap and attendance both need to know who they are. A library's caller keeps the list, and so who holds what. A library reads from the log who has given a proxy, and refuses such a member a link of their own.
`vote` casts given answers for one member only, since a holder may be told to vote two ways. `--for` takes a member number if the link has one, and then no voter number, so that neither is taken for the other.

`TestOneMemberHasOneVoteWhoeverHoldsIt` draws orders of joining, leaving, proxies and votes, and compares a real network with a plain model.

## The end

At first the ledger had no expiry for a link, and the end was the organiser's act. With commands alone nothing runs at that time, so [a holder still voted](a-homeowners-meeting.md#still-open) in the roll's other open polls.

| Option | Outcome |
|---|---|
| Refuse a proxy while any poll closes after the meeting | Dropped. It shuts out a motion with advance votes |
| Sign the time into the pass | Dropped. A row would have to carry it, which changes what boxes sign and the log hashes. A meeting that runs late would need new links for every holder |
| The ledger raises the generations itself, at the time | Dropped. Every revision is the registrar's signed word, and writers follow revisions |
| A time in the log with each generation | Dropped. Moving it would take a write for each thousand proxies, and a new index in each replica |
| A kind of generation, and one time in the roll's record | **Chosen.** The kind is in the signed pass and in every row already. One write moves the end, and nothing new is stored but a number |

None of the others was built. The rule costs a row one mask and two comparisons.

- **The seal.** Judging by the row's time alone would lose a timely ballot to an outage, in a motion that closes as the meeting ends. So the end does not apply in a poll that closes by it. In a poll that closes later, a ballot that is sent before the end and logged after it is refused, as after a withdrawal, and its giver can still vote. A gateway's ticket could date it, but then one gateway's word would decide whose vote it is.
- **No revival.** The log proves a refusal for good. So an end that has come cannot move until every proxy is withdrawn.
- **A motion.** A console used to let an open motion finish before it ended the proxies. Now a motion closes by the end, and none opens in the last two minutes. Nor can it be extended beyond the end. Nor can the chair move the end to before an open motion's close.
- **The giver** has no link from the end until the organiser gives them one. A link that was issued beforehand would have a higher generation, and so would vote during the meeting too.
- **Polls of edition 4** on such a roll refuse an ended proxy's first ballot. They let any replaced pass change its vote, and so this one too.
- **Tools of 3.1** were tried on such a poll. Both audits fault it, for a change that its author did not sign, so neither passes a poll whose rule it lacks, [but for a quick audit](trial-of-paper-and-proxies.md#the-rule-for-a-proxys-end). `vote` cast a proxy before the end, and was refused after it.
- **Under edition 4** no replica can read the write, and it stayed unsettled for minutes. So the first proxy asks for the edition beforehand.
- **Lost:** the log now shows which voter numbers are proxies. Before, a proxy looked like any replaced link.
