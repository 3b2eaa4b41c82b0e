# Fourth review: leads in the clients

What [the review](review-4-clients.md) and the testers had seen only by reading. These were bugs, and are mended: [the console's archive](console-replaced-an-archive.md), [receipts](lost-polls-receipt-taken-for-the-next.md),
[a latecomer's weight](latecomer-weighed-in-an-equal-poll.md), [merged cells](merged-group-cell.md), [`none`](none-as-a-label.md) and [the file of passes as a roll](escaped-passes-were-no-roll.md). The rest is by reading.

**An apostrophe in a mail merge.** A cell that begins with `+`, `-`, `=` or `@` gets one on purpose: a spreadsheet would run it as a formula, beside every voter's link.
It spoils an address that begins so, and a telephone number, for a program that reads the file as it is. Mail that the console or `poll invite` sends is not touched.

**What else is filed under a poll's number,** which a reset with loss gives out again:

| What | Why the next poll of that number does no harm to it |
|---|---|
| files of passes, `export`'s archive | The commands never replace them. |
| the register, and the file of messages beside it | After a reset their names have the poll's own registrar. Otherwise each command [stops at the lost poll's register](lost-polls-passes-count-again.md). |
| `vote`'s kept ballot and its tickets | They are sent only with the very pass that made the ballot. With another, the command stops. |
| the console's rolls, results and messages | They are filed under its own id for the poll. |
| the page's draft of answers | It lasts only as long as its tab. A new link that is opened in that very tab would begin with it, and the voter reviews all answers before casting. |

If a reset lost a ballot and not its poll, the page on that device went on showing the receipt. That is [mended now](lost-ballot-shown-as-counted.md).

**Addresses in a lying gateway's keepalives** make nobody dial. Only a client of the replicas has routes that follow an address, and no client of gateways has any: `TestAWatcherOfGatewaysFollowsNoAddress`.
