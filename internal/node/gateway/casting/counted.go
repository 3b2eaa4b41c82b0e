package casting

import (
	"context"

	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// fetchIfCounted answers a counted voter while the ledger can take no write, as when its disks are full.
// An inquiry then gets no answer, since it may also say what the log lacks. But any replica gives a receipt that it has.
func (f *fates) fetchIfCounted(request context.Context, who awaited.Voter) {
	if !f.desk.isCounted(who) {
		return
	}
	if receipt, _ := f.agreedReceipt(request, who, intake.W); receipt != nil {
		f.desk.learn(who, finding{receipt: receipt})
	}
}
