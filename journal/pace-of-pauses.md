# The pace of pauses

A pause is the crowd divided by a pace. Version 3.1 guessed 250 voters a second for each processor until it had seen better.
It then went by 1.5 times the last second's count, and forgot an eighth of that each second. So a crowd that met a stall was sent away for far longer than it took to serve,
and nobody can call a sleeping voter back.

## The choice

The pace now errs high. It is at least 64 a second, the last second's count, and a third of the rate at which new voters are answered, or two thirds while the gateway is 0.4 s behind.
[The two thirds is now only for voters who brought a handshake](what-crush-lost.md). That last sign is all that a gateway knows of its own speed when a surge is given its pauses. The pace halves in 20 s, and stands still while nobody is counted.
A pause is the crowd over 1.25 times the pace, or the input's lag if that is longer. A pace that is too high costs stubs, and never an upload, since room is given only when there is some.

A first model, with simplified voters, compared other designs. These are its seconds from the first of 16,384 voters to the seal:

| Design | Gateways apart | Shared cores, with handshakes | Verdict |
|---|--:|--:|---|
| Version 3.1 | 64 | 75 | |
| Uploads at assigned times, at one gateway, with the true rate set by hand | 21 | 29 | Nobody knows that rate |
| The same, learning the rate | 23 | 245 | A surge takes every place before anything is learnt |
| The same, with a pace that errs high, and a hold in the log | 29 | 53 | It needs a new leaf, and wastes up to three uploads a voter |
| **This pace** | 34 | 65 | **Chosen.** Nothing changes on the wire |
| This pace, with voters who stop at two gateways | 27 | 55 | [It loses voters to two liars](voters-wait-at-two.md#stopping-at-two-even-near-the-close) |

## On the real cores

`lab/crowd` plays the product's policy, `awaited.Core` and queue, with [measured costs](voters-wait-at-two.md). 16,384 voters come to four gateways at 2,500 a second, just before a close.
Only the pace differs between the columns, which have seconds to the seal, and stubs for each voter. Nobody was lost in any.

| Case | Old pace | New pace |
|---|--:|--:|
| Shared cores | 54; 6.8 | 56; 10.8 |
| and handshakes | 101; 8.9 | 75; 10.3 |
| and twice as fast a crowd | 98; 9.2 | 76; 10.3 |
| Gateways apart, and boxes that take 800 a second | 38; 6.5 | 31; 7.9 |
| Boxes stall for 11 s | 73; 5.9 | 36; 8.3 |
| Boxes stall for 45 s | 92; 8.3 | 73; 15.6 |
| Boxes run at a fifth for 20 s | 77; 6.0 | 40; 8.7 |
| Gateways stall for 11 s | 95; 7.5 | 46; 8.2 |
| Boxes are four times slower | 84; 7.3 | 85; 11.5 |
| All is four times larger, but the old guess | 66; 5.8 | 36; 7.8 |

The pace changes nothing in how a steady load recovers from a stall. That is the voter's rule.

**Limits.** The constants were tuned on these same cases, with one seed, and `TestACrowdDrainsAndNobodyIsLost` allows about a tenth more than each took.
The model has no pool of connections, and its gateways only follow what the real desk does. [A real crowd](voters-wait-at-two.md#on-real-nodes) was smaller.
