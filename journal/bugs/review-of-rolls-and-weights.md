# Review: how a roll is read and changed

**Found.** [A lost register could not be made again from its own file](own-file-restored-nothing.md), which is mended. [A restarted program moves nobody once a voter has left](restarted-program-moves-nobody.md), which is open.

**Held.**

- Weighted elections through the commands, a third of them made by 4.0, with random sales in one step or two, leavers, joiners, moves, proxies and early closes. Links were drawn from all that had ever been issued. No contest counted more than the roll, nor did the constituencies together, and nobody voted in two.
- A roll of 4.0 that is updated from its own workbook ends no link.
- 66 spellings of a file of holdings gave the right weights, or a refusal.
- The JavaScript module replaces and revokes beside a dead gateway, and takes a sale before a poll opens.
- The manual's examples are those of 4.0, unchanged.

**Leads.**

- A program that has given `enlarge` a list in an election keeps its groups until the latest close, even if the election ends sooner, or another program moves the member. It then refuses a link in the new group, and gives one in the old. `move` is the way out. In 4.0 only the launching program did so. To forget the groups sooner would take the gateways' word that no contest is open.
- The commands and libraries could bring the proxies' end before an open poll's close. That [is mended](proxies-were-cut-off.md).
- By reading, the console's update has no way to say that two names under one number are one holder, unless its first file said so.
- By reading, a format for text also changes a heading, so an older roll may not find its column.

**Not tried.** The console in a browser, lost replies and kills, files over 8 MB, and changes of over a thousand members.
