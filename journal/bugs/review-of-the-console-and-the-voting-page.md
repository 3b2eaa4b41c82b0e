# A review of version 4.1's fixes to the console and the voting page

**Found.** [New links that were never sent](close-strands-a-new-link.md), and [numbered words on a scale](numbered-words-count-as-other-numbers.md).

**Held, on the real programs.** A console of version 4.0, with an open election and two meetings, was opened by the new one. It reminded a member who had voted in part, and not one who had finished. Its attendance was right after three backups of 4.0 were restored, in several orders. Conditional questions gave the right figures with weights, a worded motion, and a condition that nobody met. A shared console still restored, gave a role and signed out. In Chromium, a holder was asked who was voting before a change, and at no other step.

**Only read.** The joining of sign-ins, double clicks, wordings and their dates, pictures, and a second device's messages.

**Leads.**

- A device keeps a holder's ended proxies. If the roll takes over a second to read, a later ballot says "This proxy has ended" of each, even with a link that has none. No vote is affected. Dropping them could make two tabs reload each other.
- In a message's plain part, a straight quote becomes an apostrophe if a `?`, `/` or `#` lies between it and the link, even if it is closed.
- A result whose details cannot be fetched for 15 s is laid out without its conditions, and a console may save it so.
