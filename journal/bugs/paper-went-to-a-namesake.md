# A leaver's paper was counted as their namesake's

**Found by** an independent test of version 4.0.

**How it showed.** Members 101 and 102 were both John Smith. 101 voted online, left, and sent a paper too. The list of senders had his number under a heading that was not the roll's. Member 102 was struck off, so 101 counted both ways, and the audit passed.

**Cause.** `Sheet.Pick` guessed twice. Of several people whom a row fitted, it dropped those who had left. And it passed over a column that it did not know, and went by the name.

**Fix.** A row that fits several people is refused, leavers included. That holds too for a lone cell that is one member's number and another's name. An address and a name together tell a couple apart. A list that would go by names or addresses is refused if most of an unread column are member numbers. In a list with no headings, any cell that names somebody else refuses its row.

**Cost.** Some lists that were read rightly by luck must now give a number. A column that only numbers the rows can be taken for member numbers, and must then be deleted.

**Test.** `TestAListNamesMembersOrIsRefused`. Two of its cases expected the guess, and now expect the refusal.
