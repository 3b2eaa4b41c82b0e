# A review of the gateways' own TLS, and of voters' guesses and haste

The reviewer had written none of it. Programs of 4.0 were the control.

**Found, and mended.** All three were new in the fixes.

- [A date in the year 9999 stopped a voter from hurrying](far-date-stops-all-haste.md).
- [Beside a dead gateway, the module never confirmed a guess at a slow one](module-never-confirmed-a-guess.md).
- [One liar could make the module refuse every member who named no poll](liar-made-a-rival-of-an-ended-election.md).

**A test had become less strict.** `TestBugABacklogThatIsReadInOrderStarvesItsBallots` was replaced by one whose model sorts, and which allowed any warning. But HTTP/1.1 over a gateway's TLS is still read in order, and the old case still leaves 5,048 voters waiting.
So it is back as it was, with its known issue. The new test now allows a warning only if somebody waited for over V. Its longest wait is 31.6 s, and with drops that cost a quarter of a stub it does not warn.
The test of repeated notices kept its workload and its limit.

**What held, on real processes.**

- Firefox and Chromium vote over the gateway's TLS, by stub and upload. `curl` in both versions of HTTP, with TLS 1.2 and with no ALPN, gets the same codes, redirects and HSTS as from 4.0. So does `nghttp`, with trailers and continued headers.
- Pebble's challenge passes the real listener, and its certificate is renewed. So is one from files.
- Of 60,000 requests on one of Node's connections, half were hung up on. Each of the rest had its own answer.
- 6,000 voters came to a close on shared connections, and through the shipped nginx, while one gateway of two restarted. All were counted.

**Costs.** An idle connection of HTTP/2 takes about 45 KB, against 33 in 4.0. A silent caller that chose the authority's protocol is now kept for 10 s, like any other.

**Not new.** When 4,000 voters dialled at once, one to three of other polls' 18 were too late, with a warning. So was one with 4.0. [That is known](../the-lobby.md).

**Only read.** The lanes, the pace of room, the windows and laggards of the bundler, and late voters' fates.

**Leads.** A sorter of plain HTTP/2 starts under the headers' deadline, which a wait of 10 s for that very turn would let pass. The module sees no rival in an election that ends between its guess and its second look.
