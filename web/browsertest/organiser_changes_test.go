package browsertest

import (
	"fmt"
	"testing"
)

// TestTheModuleChangesARoll plays the cases of testdata/changes.test.mjs.
func TestTheModuleChangesARoll(t *testing.T) {
	inBrowser(t)
	n := startNetwork(t, "toy", 3, 2)
	n.organise(t, n.gateway, false, fmt.Sprintf(`const connecting = { gateways: [given], networkId: "%x", key: %q };
		await (await import("./testdata/changes.test.mjs")).run(connecting);`, n.Genesis.ID(), n.treasuryFile(t)))
}
