# Boxes that restarted in a large close dropped their line, and most polls failed

**Found by** an independent test of version 4.1 at its limits, on real processes.

**Showed.** About 1,500 polls closed together on four cores. Two seconds later their boxes were killed, and restarted after one. The line went from 1,345 waiting to none, and with 35 s to decrypt 1,136 polls failed. With no restart all ended in 20 s.

**Cause.** A box that has just started has no records. It gave a sealed poll without one a deadline of zero, which the line takes for no time to wait. One such box is harmless, but Q of them log every total.

**Fix.** A sealed poll joins the line only with its record, which its total needs in any case. Those records are fetched apart from the ones of polls that still vote, and join 256 at a time, by number.
A box also timed its distance from the others by one call, which had a handshake in it. That widened the line after a restart, so it now takes the quickest of five.

| Option | Verdict |
|---|---|
| Keep the deadline in the store | A new format, and folders of 4.0 would still lack it |
| Join as each record comes | Tried. Each box then called other polls first, and no total had Q signatures for seconds |
| Call nothing until all are known | One record that cannot be had would stop every poll |

**Cost.** After a restart a poll waits for the records of the sealed polls with lower numbers: one round trip for each 32.

**Test.** `TestBoxesThatRestartKeepTheirLine`
