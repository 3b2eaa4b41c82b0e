package casting

// An inquiry may also say what the log lacks, so it gets no answer while the ledger can take no write, as when
// its disks are full. But any replica still gives a receipt that it has.

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// areStuck reports whether no replica has answered an inquiry for W. If they are only slow, more calls would slow them further.
func (f *fates) areStuck() bool {
	last := f.answered.Load()
	return last == nil || time.Since(*last) >= intake.W
}

// fetchIfCounted answers a counted voter without an inquiry.
func (f *fates) fetchIfCounted(request context.Context, who awaited.Voter) {
	if !f.desk.isCounted(who) {
		return
	}
	if receipt, _ := f.agreedReceipt(request, who, intake.W); receipt != nil {
		f.desk.learn(who, finding{receipt: receipt})
	}
}
