# A member who had voted in one contest was not reminded, and got no new link

**Found by** an independent test of version 4.0.

**Showed.** A member voted in one contest of two. They got no reminder, and "Not voted" left them out. When their link was replaced, the console said that an invitation was waiting, and sent none. A member who had finished lost the way to the results likewise. `roll voters --only not-voted` listed everybody, whoever had voted.

**Cause.** An election has one mark for each member, which is set by a vote in any contest. It stood both for "counts in the turnout" and for "needs no link", in five places. A roll's own row has no turnout at all.

**Fix.** `store/unfinished.go` says once who has a contest or a proxy left to cast, from the contests' own rows. The queue, the sender, the counts and the lists all use it. A replaced link is sent to one who has finished too. If no open election or roll is inviting, it still goes to whoever was mailed the last one. A roll refuses the filter, and has no such column.

**Not chosen.** A stored table of each group's open contests would have been out of date whenever a member joined with new groups.

**Cost.** More reminders. A first count of an election's 200,000 members, in 60 contests, took 2.6 and 2.9 s on a crowded machine, against 1.6 and 1.8 s for the same members in a single poll. Later counts read only what has changed.

**Tests.** Those in `internal/organiser/unfinished_test.go`, and `TestAMemberWhoHasVotedInPartIsRemindedAndGetsANewLink` in `web/browsertest`.
