# Voters wait at two gateways while there is time

A gateway that lags looks like one that hangs, so voters went on to others, and [the lag fed itself](bugs/lag-feeds-itself.md).
A further gateway costs more than its stub, too. These costs were measured on one core of a shared Xeon, and are those of `lab/crowd`:

| A new TLS connection | A stub | An upload that is refused | An upload, at its gateway | A ballot, at all nodes |
|--:|--:|--:|--:|--:|
| 0.5 ms | 0.31 | 0.6 | 1.0 | 2.6 |

[The exact rule](../internal/net/casting/README.md) has one timer in place of the doubling wait, and of the lag that a program learnt from its other ballots.

## What is left

Being measured.
