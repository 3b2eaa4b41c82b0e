package browsertest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
)

const (
	livePolls           = 300
	registeredOperators = 2000
	// The rest are only registered, once the committees are drawn: the explorer cannot tell.
	runningOperators = 20
)

// timeASearch measures from a keystroke to the frame that shows its effect.
const timeASearch = `new Promise(resolve => {
	const box = document.querySelector("[type=search]"), began = performance.now();
	box.value = "1";
	box.dispatchEvent(new Event("input"));
	requestAnimationFrame(() => setTimeout(() => resolve(performance.now() - began)));
})`

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

// BenchmarkExplorer times the explorer's two long lists, with nothing cached.
func BenchmarkExplorer(b *testing.B) {
	browser := startBrowser(b)
	n := startNetwork(b, "toy", runningOperators, 1)
	for range livePolls {
		spec := townMeeting(time.Hour)
		spec.Committee, spec.Threshold, spec.Questions = 10, 6, spec.Questions[:2]
		n.open(b, spec)
	}
	n.register(b, registeredOperators-runningOperators)

	for _, list := range []struct{ name, path, rows string }{
		{"polls", "/", "of 300"},
		{"operators", "/operators", "of 2,000"},
	} {
		b.Run(list.name, func(b *testing.B) {
			var loads, searches []float64
			var size int
			for b.Loop() {
				line := browser.newDevice(b, n.gateway)
				page := line.open(desktop, list.path)
				page.await(".pager", list.rows)
				loads, size = append(loads, evaluate[float64](page, "performance.now()")), line.bytesReceived()
				searches = append(searches, evaluate[float64](page, timeASearch))
				page.do(chromedp.Navigate("about:blank"))
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(size), "first-load-bytes")
			b.ReportMetric(median(loads), "load-ms")
			b.ReportMetric(median(searches), "search-ms")
		})
	}
}

// register adds operators that never run.
func (n *network) register(t testing.TB, operators int) {
	ledger := ledgerclient.ViaGateways(n.Genesis, n.GatewayURLs(), http.DefaultClient)
	defer ledger.Close()
	var group errgroup.Group
	group.SetLimit(8)
	for i := range operators {
		group.Go(func() error {
			account, identity, _ := ed25519.GenerateKey(nil)
			stake := uint64(1 + i)
			if err := n.client.Transfer(t.Context(), n.Treasury, account, stake); err != nil {
				return err
			}
			secret, err := bfv.GenerateOperatorSecret(bfv.Toy, n.Genesis.ID())
			if err != nil {
				return err
			}
			key := secret.Public()
			digest, hash := key.Digest(), sha256.Sum256(key.Bytes())
			register := &api.Register{
				Stake: stake,
				Key:   &api.EpochKey{Epoch: 1, Digest: digest[:], Hash: hash[:]},
			}
			_, err = ledger.Write(t.Context(), identity, &api.Write{Action: &api.Write_Register{Register: register}}, key.Bytes())
			return err
		})
	}
	must(t, group.Wait())
}
