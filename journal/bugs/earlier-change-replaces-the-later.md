# Of two changes that waited out an outage, the earlier could replace the later

**Found by.** An independent test of voting, on real processes.

**Showed.** With the ledger out, a voter ran `vote --change` from an empty folder, and 3 s later from their first. Both exited with 0, and in one run of four the earlier choice counted.

**Cause.** A device that lacks the last ballot replaces whichever is last when the ledger answers it. By then that can be the later change.

**Fix.** A change that looks its parent up replaces only a ballot that was counted before the change began. Otherwise it is `AlreadyVoted`, and its notice is withdrawn. The page shows the answers again, and asks.
The beginning is kept with the notice, and by the command beside the ballot, so a repeat is held to its first try. The command at first kept nothing of a try that had reached no gateway, so its repeat replaced a later change; it now writes the time down before it dials. It is by the device's clock, unless every gateway that answers rules that clock's verdict out.

That also mended a change that was refused when it was run again. A first run had always made a new change if its parent turned out to be replaced, even by a later choice, and a second run never had. Both now go by the times.

| Not chosen | Why |
|---|---|
| The time on the notice's ticket | A phone with no signal gets its ticket only when it is back, which is after the later change. And one liar could backdate its tickets, and so refuse its voters' changes |
| Put the time of the click in the ballot, and let the ledger order them | A gateway with a fast clock gives a time an hour ahead. The voter is refused, chooses again, and an hour later the first ballot wins. A second first ballot would silently become a change, and the ledger would keep 40 bytes for each voter |
| The turn that the device last saw, as the page had it | It asked again after every older change from elsewhere, which at a close lost the change. It missed a first ballot that came later |

**Cost.** One more round trip, for the time, unless the look-up took under 0.2 s. If the *earlier* choice is counted while the later one waits, the later is refused. The earlier then stands, but never in silence.

**Tests.** `TestTheEarlierOfTwoChangesInAnOutageNeverReplacesTheLater` breaks the earlier device's connection as the outage ends. Without that, both changes were built on one ballot.
`TestAChangeThatIsRunAgainReplacesOnlyAnEarlierOneFromElsewhere`, `TestAChangeWhoseFirstTryReachedNobodyReplacesNoLaterOne`, `TestAChangeAfterAnOlderOneElsewhereNeedsNoSecondClick` and `notice.test.js` have the rest.
