# One ballot of contests

An election is several polls of one standing roll. Until now a member's link listed every poll of its roll, so with 60 constituencies it offered 62 polls, of which 59 would refuse it, and each of the other three had its own review and receipt.

## Which polls are this member's

A gateway's list has numbers and titles, and is only its word. Any one contest's details list all the contests with their limits, under the registrar's signature. So `module/election/programme.js` fetches one, works out the member's own, and proves each of those by its own details. One that no list has is sought at a second gateway, and in the requester's list, which also has what a gateway has forgotten: it keeps only 50 ended polls, fewer than such an election has. One that is still missing is named on the ballot and in the confirmation.

| Option | |
|---|---|
| Fetch every listed poll and its details | 124 requests and 62 keys for each member |
| Skip any poll with the title of another constituency's contest | would hide an ordinary motion that has such a title |
| **Skip it only if no other listed poll has the title, and it closes with the election or has closed** | chosen: it needs the member's own and at most one other. The test allows eight fetches of details in 62 |
| A mark on the list's item, that a poll may be a contest | not built, since it changes the API. It would spare the costs below |

What a meeting pays for this: a device that shows the list fetches each closed motion once; a poll that is still making its key is listed without its title; and a motion with details waits for them, for 6 s and more at worst. An open motion costs no more, since its booth is given the record that sorted it. If details cannot be had, the member's contests are listed one by one, so that an outage of the boxes keeps nobody from a ticket.

## One screen from several booths

A booth for many polls would have been a second copy of sending, saving and changing, where most of the page's past faults were. So each contest has an ordinary booth, whose screens are a `Desk` that only notes what it would show. `Contests` draws one screen from them all. A reload, a second tab and a device with no storage then needed no code. The booths gained one thing: a first ballot takes its change code from the others'. Each still keeps its own copy, so typing a code for two contests cannot overwrite that of a third.

## The wait

Three proofs in one worker take three times as long, and more workers would not help one slow core. So a contest's ballot is made when the voter touches the next, and is used only if the answers are still the same. It is shown at one review at most, as a challenge requires.

`BenchmarkContests` has one election of one pick and one of three, by turns, on the standard profile. Chromium is stopped for three quarters of the time. It shares three cores with the network, on a machine that was running other tests, so compare only within a row. These are milliseconds: the median of three, and the worst in brackets.

| The voter | Contests | *Review* to the review | *Cast* to the confirmation | Both |
|---|---|---|---|---|
| takes 2 s over each contest | 1 | 877 (965) | 468 (550) | 1,427 (1,432) |
| | 3 | 851 (884) | 966 (1,196) | 1,772 (2,047) |
| marks all at one moment | 1 | 899 (973) | 701 (760) | 1,599 (1,632) |
| | 3 | 1,552 (1,737) | 1,001 (1,395) | 2,738 (2,858) |
| takes 2 s, on DevTools' slow 4G | 1 | 960 (970) | 1,459 (1,506) | 2,419 (2,476) |
| | 3 | 685 (708) | 2,235 (2,399) | 2,920 (3,039) |

The target was at most twice. Both waits together are 1.2 times one contest's, or 1.7 for a voter who gives no time to work ahead, which is what that gains. The wait after *Cast* alone is 1.4 to 2.1 times, so **one row misses by that measure**. It has not been profiled. The three ballots share the link, one thread and the network's three cores.

## Details before they are asked for

The page used to fetch details only for *Show descriptions*, since they can be 1 MiB. But nothing in a request says that its details have translations, conditions or pictures, so it now always fetches them. A poll with long statements therefore costs each voter those bytes. The form waits a second at most, and is drawn again in place if they come later and change it. A flag in the request would bring the saving back.

A skipped question's answer is wiped from the draft, and not merely left out of the ballot. Otherwise a change that is made after a reload, with the details out of reach, would cast an answer that the review had not shown.

## Wrong guesses

- A hidden legend kept its full width, which widened the page and moved the dock's button from under the finger. The test that found it was about something else.
- A new network refuses a contest until its operators' first heartbeats. The tests wait for a quote.
