# A review of pauses, dates and the drain

Somebody who wrote none of them attacked [the changes for overload](../overload-costs-time.md), a stopping gateway and a lone replica's outages. Each fault was found by reading, and then shown by a test that fails without its mend.

| Fault | Cause | Mend | Test |
|---|---|---|---|
| One voter could hold a seal beyond V, for as long as they liked | Whether a pause stopped the poll's time of room was judged by the voter's latest stub, and not by the paused one. A late stub beside a timely one stopped it | the paused stub's own standing decides | `TestAVoterWithALateStubTooHoldsTheSealOnlyForV` |
| A stopping gateway cleared a poll that no voter could reach, with no warning | It beat on after closing its listener, while any request was unfinished | the drain ends the beats | `TestAGatewayThatHasShutItsDoorClearsNoPoll` |
| A gateway that stood still over a close, with the ledger, left no warning | The ledger's outage kept its run live | it names itself as unreachable | `sim`'s `TestAGatewayThatStoodStillWithTheLedgerLeavesAWarning` |
| A stub whose bytes came in time was called late, though the poll was unsealed | Its date was raised to the estimate of what had been read | it is timely, and gets no ticket | `TestAStubThatLayUnreadOverTheCloseIsTimely` |
| Input that lagged by over V was lost with no warning | The lag was capped, and the rest forgotten | the beat gives up at least one | `TestAPollThatIsClearedWithRequestsUnreadSaysSo` |
| So was a timely voter who found the memory for voters full | Nothing noted the refusal | the same, even if they are counted later | `TestAVoterWhoFindsTheMemoryFullIsInTheBeat` |
| So was one whose gateway restarted over a minute before the close | A pause of two minutes could end after the seal | so early a pause ends before the close | `TestNoPauseOutlastsTheWarningOfARestart` |
| A liar's pause made a voter miss a sound gateway's W | Any gateway's pause spaced the stubs at one that was failing: 1, 2 and 4 s | the first three are a second apart. A crowd sends a dead gateway two more stubs each | the story "one sends it away while the other restarts" |
| A false ballot that one gateway had no room for made the seal warn | The voter left 4 s after two `BadProof`s, in the middle of a pause | they sit it out. A liar can thus put that verdict off by two minutes | `TestAFalseBallotThatFindsNoRoomRaisesNoWarning` |
| The module gave a gateway up for good after a proxy's page, a body cut in half, or a bare `resource_exhausted` | It took those for a lie or a refusal. The Go client did not | they are broken requests | `gateways.test.js` |

**What held.** A connection or a request that begins in time earns nothing: `TestARequestThatBeginsInTimeIsDatedByItsLastByte`. Streams of HTTP/2 share their connection's latest date, which is never too early; that was only read.
Nothing was found in the beats' detours, in a lone replica's allowance, or in the bounds on memory.

**Wrong guess.** Capping every pause before a close at 57 s would also cover closes that move. But 600 voters then came back at 15 a second where 10 were allowed, which is how the collapse began.

## Seen only by reading, and mended later

| Fault | Mend | Test |
|---|---|---|
| If a close was moved during a pause of over a minute, and the gateway restarted, the voter was lost with no warning | A pause ends before any close that the request allows, if that is over a minute off. So only a poll that can be moved pays the cap of 57 s | `TestNoPauseOutlastsThatWarningIfTheCloseMoves` |
| In a crowded gateway, a stranger who stalled a connection made its bytes look old, held seals for V, and made them warn | Time spent behind the sender's own request is not lag | `TestBytesAreDatedBeforeTheirTurn` |
| A stub that vanished was repeated after 4 s, or 64 in a large poll. Both are over W | Where the last stub was answered, after 2 s, or as long as the last pause | the story "a stub vanishes after a pause" |
| After W of failures, a liar's pause spaced the stubs at a sound gateway by up to 16 s | That takes the gateway's own pause, or two others'. With only two gateways, a crowd now tries a dead one each second | the story "one sends it away while the other is long gone" |

**Left.** A stranger who floods a crowded gateway over HTTP/2 looks just like a proxy with a crowd behind it, and can still hold seals for V and make them warn. With 32 connections they can use up the memory for reading ahead, and bytes are then dated only when they are read. Neither has been shown by a test.
