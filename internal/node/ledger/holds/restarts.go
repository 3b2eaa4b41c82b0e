package holds

import (
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// A gateway that has restarted has lost its line, whose voters set out at once with their tickets. The
// replicas wait for them. If the gateway did that itself, each new process would begin the wait again.

// retrying is ample for a voter whose connection has broken to reach some gateway.
const retrying = time.Second

// Restarted takes the time, in milliseconds, that came with a release which [Listener.Released] has just taken.
func (l *Listener) Restarted(job uint64, gateway Key, atMs int64) {
	p := l.polls[job]
	if atMs <= 0 || p.restarted[gateway] != 0 {
		return
	}
	if p.restarted == nil {
		p.restarted = map[Key]int64{}
	}
	p.restarted[gateway] = min(atMs, records.SealsBy(p.record.Spec()))
}

// takesEffect returns when a gateway's release ends its hold. With no restart that is long past.
func (p *poll) takesEffect(gateway Key) time.Time {
	since, closes, sealsBy := p.restarted[gateway], p.record.Spec().ClosesMs, records.SealsBy(p.record.Spec())
	wait := seal.TicketWait(time.Duration(sealsBy-closes) * time.Millisecond).Milliseconds()
	least := since + min(retrying.Milliseconds(), (sealsBy-since)/2)
	return time.UnixMilli(max(least, min(since+wait-retrying.Milliseconds(), closes+wait)))
}
