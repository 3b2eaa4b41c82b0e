# Suspects in the organiser's tools

**Found by.** Independent tests of the pages, the clients and the limits, and a reading of this journal. Each was seen once, or only by reading.

## Mended

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A POST of bad JSON got an error with no reason | Connect decoded it before any interceptor | It is decoded where binary bodies are, and refused as `Malformed`. A GET and a stream [came later](bad-message-had-no-reason.md) | `TestBadJSONIsRefusedByName` |
| After a restore, turnout was of 8 where 9 had links | It counted only those whom the store can name | It adds those whom the ledger shows | `TestTurnoutAfterARestoreIsOfAllWhoHaveALink` |
| While a gateway's note was missing, a console never noticed a release that another copy had made | The two looks shared one timer, and that for notes came first | Each has its own | `TestALookForNotesPutsOffNoLookForTheRelease` |
| A leaver's address was "a voter already" | Leavers were looked up like members | It was mended with the rolls, and lacked a test | `TestALeaversAddressIsNotCalledAVoters` |
| One crowded run in 209 found a closed dialog's wording in the next | Most likely, a dialog stayed in the page until its close event, so two had the same ids | It is removed as it closes | `TestAChairCanEndEveryMotion` |
| `poll invite` exited with 1 if the mail server closed an idle connection | That was taken for an outage | A message that a used connection did not take goes on a new one | `TestEachMessageGoesOnce` |
| `poll create --voters 0 --callback` lost the URL | A new register with no voters was removed as empty | One that has a callback is kept | `TestAPollsFileNamesItsCallback` |
| A backup of version 2, from just after a launch, would have had first invitations speak of a new link | With no record of the poll, its size was taken for 0, so every shuffled number passed for a replacement | Such a poll has none | `TestAnOldPollThatWasNeverReadHasNoReplacedLinks` |
| After the retention, `poll release -o` with a mistyped name said nothing of it | A missing file was passed over | It warns | None |

## Tried, and not shown

| Suspect | What was found |
|---|---|
| Raw errors reach the console's page | Of 950 calls with bad bodies, on a draft, a poll, a roll and no poll, one kind gave one: asking for a link with no voter's number. The page never does |
| In one run of `TestAChairCanEndEveryMotion`, the chair's tab stopped answering | It did not in 253 more, of which 245 ran two to four at a time on two or three crowded cores. Reading found no endless loop. A tab whose process is killed would look the same, so the tests now report a crash |
| Counting 100 seats among 1,000 candidates takes gigabytes, or never ends | For 3,000 random rankings of ten, on three crowded cores: 9 s by the Scottish rule, 18 s by Meek's, and at most 310 MB. The first report's own ballots were not tried |

## Not changed, after reading

| Suspect | Why |
|---|---|
| Two programs that each `enlarge` by one give two people one link | The call says how long the list is, and is safe to repeat. Two such programs send just what one sends twice. The caller keeps the list, and must give each place to one person |
| An operator's 20,000 seats, and a watcher's 10,000 unsent records, are under the 50,000 polls that can be open | A proved poll gets a seat past that bound. A watcher that passes its own is told to resume |
| One poll with a very short window books all the capacity, and so refuses those around it | It is true, and is the documented rule. Each refusal is unpaid, and names a close that fits. To let a long window absorb a short one needs nodes that serve by deadline |
| An address changes hands before its first sign-in | The roll names nothing but the address, so an invitation would go the same way. `roll update` with the new name ends that link |
| Rolls of millions are held in memory | The manual says so. It costs room and time |
| A replacement that is asked for while the gateways are paused is not tried again | Nothing was stored, and the console says so. One that was stored is finished |
| A motion that is set aside still takes votes | To end a poll that has votes and lacks its minimum would let a chair who sees who has voted call it off. The dialog says that it stays open |
| `poll create` is `Underpaid` while a keeper is added | The price rose above the one that was shown. Nothing is paid |

A false release that once had no answer for 12 s was not looked into. Some 2,500 more had not repeated it.
