# A certificate hid that the meeting had no quorum

**Found by** an independent test of version 4.0, in Chromium.

**How it showed.** A motion at a meeting that lacked its quorum was certified as plain "Carried". The room showed that above "The meeting lacks its quorum".

**Cause.** The meeting's quorum was only ever worked out live, from an attendance that is cleared at the end. A result was made from the network's record alone.

**Fix.** A motion keeps how the meeting stood when the chair opened it, and when they closed it. A poll with advance votes keeps only the second. If the quorum was lacking at either, the saved result says "Carried, but the meeting lacked its quorum", with the figures, in the room, the report, the CSV and the certificate.

| Option | Verdict |
|---|---|
| Refuse to open a motion | A meeting with no quorum may still vote to adjourn |
| Call it not carried | The public page would differ, and what an inquorate vote is worth is for the society's rules |
| Make it the request's quorum | That is of the votes cast, and so would fail a quorate meeting at which some do not vote |

**What is left.** The network knows no attendance, so the public page and `election certificate` do not have it. Nor do results that version 4.0 saved.

**Test.** `TestAResultSaysThatItsMeetingLackedAQuorumAndWhoseFigureItsBaseIs`.

## A motion that outlasts its meeting

**Found by** the review of this fix. A motion that the chair closed after ending the meeting was certified as having had nobody present, since the end checks everybody out. It now goes by the attendance at that end.

**Test.** `TestAMotionThatIsClosedAfterItsMeetingGoesByThoseWhoWereThere`.
