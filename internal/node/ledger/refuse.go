package ledger

import (
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// refusalLogs keeps a replica that sends nothing but faults from filling the log.
type refusalLogs struct{ bySource sync.Map }

// refuseFrom counts and logs something that a replica sent, and that no honest
// replica would. What it is, in a word or two, labels the count.
func (n *node) refuseFrom(replica int, what string, why error) {
	sender := strconv.Itoa(replica + 1)
	n.metrics.peerRefusals.WithLabelValues(sender, what).Inc()
	sometimes, _ := n.refusalLogs.bySource.LoadOrStore(sender+what, &rate.Sometimes{Interval: 10 * time.Second})
	sometimes.(*rate.Sometimes).Do(func() {
		n.log.Error("refused a replica's "+what, "replica", replica+1, "reason", why)
	})
}
