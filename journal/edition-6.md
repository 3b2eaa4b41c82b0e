# Edition 6: what it changes

Version 4.1 founds networks in edition 6, and an upgraded network goes on to it [as it went to 5](editions.md). It was on from its first commit, since no build between 4.0 and 4.1 was released.

Its fields are numbered from 400 in older messages, and an earlier edition takes a command that has one for a tick. Decoding needed no change. Edition 5 takes only [the one encoding](edition-5.md#one-encoding),
and the reading that serves editions 1 to 4 already hides every field from 300 on.

A poll's record proves its edition, as before. So a client can demand of a poll of edition 6 what only replicas of 4.1 can give.

## Its rules

- [Nobody votes in two constituencies](bugs/one-gateway-let-a-voter-move.md#a-program-that-has-shown-no-list), in any contest that is open in edition 6. The refusal is `Revoked`, so 4.0 reads its proof.
- No rule, but a promise: [replicas sign a roll's list of polls](bugs/liar-hides-a-voters-poll.md), and a voter's program demands that for a poll of edition 6.
