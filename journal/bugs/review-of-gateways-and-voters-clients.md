# Review of the gateways' and the voters' clients' fixes in version 4.1

**Found.** [An outlived contest lost voters unwarned](outlived-contest-lost-voters.md), and [a run with no answers misjudged a guess](rerun-with-no-answers-misjudged-a-guess.md).

**Held,** on real processes with the toy profile:

- `vote` of 4.0 and of 4.1, at gateways of either version: closed, cancelled and regional contests, with answers, at a terminal and with `--election`; also with one gateway paused or dead.
- Ten thousand slow or bad calls in a voter's name, across three closes: no warning, and each seal within 0.1 s.
- 30 members at one address with 20 contests each, 6 s before the close. Eight with 12 contests, while that address downloaded details as fast as it could.

**Only read:** the window, the pauses, the rows from before a restart, the swamped gateway's rations and knocks, and the page's line of connections.

**Leads.**

- Details from memory are still charged to the rate for downloads, and a refusal for that is not noted. A crowd at one address, with large pictures, might be late unwarned. [It was, and that is mended](pictures-ran-into-the-rate.md).
- If every gateway is of 4.0 and the ledger is out, a member whose other contest was cancelled has the last one taken for a lone poll. The confirmation then counts the cancelled one, and refuses.
- A gateway that has seen a poll requested, and has no copy of it when the ledger goes, holds up every vote on that roll that names no poll. The result warns.
