# A false turnout had voters reminded

**Found by.** An independent test of the mends of trust and mail.

**Showed.** A gateway gave a turnout of 0, and in 4 runs of 16 `poll remind` told three voters that they had not voted.

**Cause.** Rows were read only until they reached the turnout, which in an open poll is one gateway's word.

**Fix.** They are read to the end, and each page joins those of two gateways. To take the higher of two turnouts was rejected: a liar could then hold every reminder back with one that no rows reach.

**Cost.** An organiser fetches each row twice, and makes two more small calls at each refresh of an open poll.

**Test.** `TestAFalseTurnoutHidesNoVote`
