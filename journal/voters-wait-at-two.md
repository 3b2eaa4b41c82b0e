# Voters wait at two gateways while there is time

A gateway that lags looks like one that hangs, so voters went on to others, and [the lag fed itself](bugs/lag-feeds-itself.md).
A further gateway costs more than its stub, too. These costs were measured on one core of a shared Xeon, and are those of `lab/crowd`:

| A new TLS connection | A stub | An upload that is refused | An upload, at its gateway | A ballot, at all nodes |
|--:|--:|--:|--:|--:|
| 0.5 ms | 0.31 | 0.6 | 1.0 | 2.6 |

[The exact rule](../internal/net/casting/README.md) has one timer in place of the doubling wait, and of the lag that a program learnt from its other ballots.

## Recovering from a stall

In `lab/crowd`, six gateways are offered 70% of their best rate, by voters who each cast alone, far from a close. The table has the receipts from 50 to 60 s after a stall, as a part of what is offered.
Over 100% works off the backlog, and *done* means that it was gone. The pace of pauses moved none of these by over 4.

| What stalls | Shared cores: 3.1's rule | This rule | Gateways are the limit, and a stub is a third of a ballot: 3.1's rule | This rule |
|---|--:|--:|--:|--:|
| Boxes, for 11 s | 97% | done | 54% | 95% |
| Boxes, for 45 s | 86% | 128% | 52% | 77% |
| Gateways, for 11 s | 99% | done | 61% | 106% |
| Gateways, for 45 s | 81% | 106% | 53% | 85% |

With gateways on cores of their own, and boxes as the limit, the backlog was gone within two minutes in all four cases.
In the older model, whose 32 gateways do all work in order, voters who cast alone now let them catch up from 11 s at 55% busy and not 40%, or at 70% if a gateway that is behind gives no room, as real ones do.

| Tried | Result |
|---|---|
| An upload that is refused as `Overloaded` frees its place, like any refusal | Voters tried 3.5 gateways and not 1.4. While the model stored only when idle, shared cores gave no receipt again after 11 s. **It keeps its place** |
| A stub follows an unread upload after a second, as before | Not measured alone. It only waits behind the upload, so **it is held back** like a second stub |
| Gateways store only while nothing is unread | No receipt in the minute after a stall of 45 s: each newcomer was refused, and then cost two stubs. The model now leaves stores half of the time |
| A gateway counts as answering for one more pause after its pause | Up to 9 more in two cases, and nothing in six. Left out |
| After a refused upload, wait only at the second gateway | Worse: 64% for 81%. Fewer were answering, so the timer added more |
| Each voter's moment to hurry falls after the last 30 s begin | It would take up to 4 s from those. **It falls in the 4 s before** |
| At that moment the waits stay as they were | They have doubled to 16 s, so three liars would keep a voter from a fourth gateway past the close. **They begin again** |

## Stopping at two even near the close

Near the close a voter still goes on to a third gateway after 2 s, and a fourth after 6, though the first two answer. In the model, a rule that stops at two sealed a crowd in 26 s and not 31
with gateways apart, and in 70 and not 75 on shared cores. But when two of four gateways feigned a crowd, it lost 2,871 of 16,384 voters **with no warning.** The rule that shipped lost none.

### On real nodes

Four cores of a busy shared machine: one for four gateways, one for the other nodes, and two for the lab, which was itself a limit in every run.
4,200 voters on shared connections came in the 5 s that ended a second before a close. The rules were played alternately, and all six runs passed the checker and lost nobody.

| Rule | First voter to the seal, s | Gateways' CPU, s |
|---|--:|--:|
| The one that shipped | 8.5, 9.0, 8.8 | 7.4, 7.8, 7.8 |
| Stopping at two | 7.3, 9.5, 6.0 | 6.9, 7.9, 4.3 |

The runs of one rule differ by about as much as the rules do, and this crowd was gone before most voters would try a fourth gateway. So it does not settle what the promise costs.

My first workload was too large for these cores: 5,000 voters with TLS connections of their own, who opened the poll in its last 8 s. The lab began them up to 13 s late, and they took up to 21 s to open it.
Each build ran once, **failed the checker,** and warned. The last column is voters who were owed a receipt and got none, leaving out those whom the lab itself sent too late. Why they got none was not looked into.

| Build | Receipts | Best ten seconds, a second | First voter to the seal, s | Owed |
|---|--:|--:|--:|--:|
| Before this rule and pace | 1,328 | 59 | 29.6 | 37 |
| The one that shipped | 1,827 | 88 | 33.9 | 30 |
| Stopping at two | 1,646 | 79 | 33.8 | 43 |

No stall was played on real nodes.

### The patch that lost

```diff
diff --git a/internal/net/casting/policy.go b/internal/net/casting/policy.go
index 4047e2df..644bd0d3 100644
--- a/internal/net/casting/policy.go
+++ b/internal/net/casting/policy.go
@@ -64,6 +64,7 @@ type Policy struct {
 	nearAt time.Time
 	// hurryAt is this voter's moment, shortly before that, and hurried is set from then on.
 	hurryAt  time.Time
+	closes   time.Time
 	hurried  bool
 	large    bool
 	thinLink bool
@@ -142,6 +143,7 @@ func New(config Config) *Policy {
 		nearAt:   config.Closes.Add(-intake.V),
 		hurryAt:  config.Closes.Add(-intake.V - drawn(hurrySpread, config.Draw)),
 		wait:     leastWait,
+		closes:   config.Closes,
 		large:    config.Voters > largePoll,
 		thinLink: config.ThinLink,
 		withheld: config.Withheld,
diff --git a/internal/net/casting/widen.go b/internal/net/casting/widen.go
index 28e02e4e..2cecf9a2 100644
--- a/internal/net/casting/widen.go
+++ b/internal/net/casting/widen.go
@@ -25,14 +25,11 @@ func (p *Policy) hurry(now time.Time) {
 	if p.hurried || now.Before(p.hurryAt) {
 		return
 	}
-	if p.isTimed() {
-		p.wait, p.moveAt = leastWait, now
-	}
 	p.hurried = true
 }

 // isTimed reports whether the timer alone says when one more gateway is tried.
-func (p *Policy) isTimed() bool { return !p.hurried && p.places() >= freePlaces }
+func (p *Policy) isTimed() bool { return p.places() >= freePlaces }

 // places counts the gateways at which the voter is waiting.
 func (p *Policy) places() int {
@@ -97,7 +94,10 @@ func (p *Policy) timer(now time.Time) time.Duration {
 	case p.count(func(g *gateway) bool { return g.answers && g.alive(now) && !g.outOfTouch }) >= freePlaces:
 		return answeredWait
 	}
-	half := (p.hurryAt.Sub(p.triedAt) / 2).Truncate(time.Millisecond)
+	half := (p.closes.Sub(p.triedAt) / 2).Truncate(time.Millisecond)
+	if !now.Before(p.closes) {
+		return silentWait
+	}
 	return max(p.silence(), min(half, silentWait))
 }

diff --git a/internal/node/gateway/awaited/pauses.go b/internal/node/gateway/awaited/pauses.go
index 112bc8bc..278f31bc 100644
--- a/internal/node/gateway/awaited/pauses.go
+++ b/internal/node/gateway/awaited/pauses.go
@@ -19,7 +19,7 @@ const (
 	// widestSpread is several times what a voter who is back needs to be counted.
 	widestSpread = 8 * time.Second
 	// A voter in a crowd waits at two gateways, and near the close soon at four.
-	triedFar, triedNear = 2, 4
+	triedFar, triedNear = 2, 2
 	// aheadOfPace is how much faster than the pace voters come back.
 	aheadOfPace = 1.25
 )
```

## What is left

- **Where gateways are the limit, 70% is too much** for a stall of 45 s, and marginal for the boxes' 11 s. A voter who is unread for 30 s costs three requests, which is more than the time to spare.
- **Other polls wait behind a crowd's handshakes.** In the model their receipts took up to 7.7 s, when a crowd near its close needed twice the gateways' time to be read. With time to read it, they took under 5 s.
- **Two gateways that hang cost 31 s,** far from the close, where they cost 2 to 5. Two that hold a ballot and do nothing cost two minutes. A device whose clock is slow by over 30 s takes a near close for a far one, until a gateway says that it is late.
- **One who comes early gets past fewer faulty gateways by the close.** They get as far as one who comes 30 s before it. These are how many of 32 are reached by the close, if all fail alike, under 3.1's rule and this one:

| Seconds left | 10 | 30 | 60 | 120 | 290 |
|---|--:|--:|--:|--:|--:|
| They hang, in a small poll | 6, 6 | 10, 10 | 12, 11 | 13, 12 | 18, 15 |
| They hang, in a large poll | 6, 6 | 10, 10 | 10, 11 | 11, 12 | 15, 15 |
| They feign a crowd, in a large poll | 4, 4 | 4, 4 | 5, 5 | 7, 5 | 10, 6 |
| They hold the ballot | 3, 3 | 4, 4 | 6, 6 | 10, 6 | 20, 8 |

That narrowed a promise, so [the review](review-of-crowds.md) has such voters make up the difference in the last 30 s. It also cut the first two waits of two minutes to 50 s. This entry's figures are from before.
