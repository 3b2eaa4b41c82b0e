package deploy

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// These go by the site's clock.
const (
	pace      = 600 * time.Millisecond
	voters    = 6
	voteEvery = 500 * time.Millisecond
	// No poll starts while a key, a receipt or a tally has been awaited for longer than this. A machine
	// that falls behind would otherwise be given ever more work, and never catch up. The faults wait
	// too, so that a poll still starts, and later closes, for each node that is stopped or replaced.
	keepingUp = 3 * time.Second
	// replacing is how much longer than that a blank replica may take before the polls wait for it too.
	replacing = 10 * time.Second
	// The closes only catch a hang.
	openUnderLoad = 30 * time.Second
	openForOutage = time.Minute
)

// spinning is processor time that a replica comes to in its recovery only if it waits in a busy loop.
// On a crowded machine the log is longer and all of them take more, so one may also be copying above the least busy.
// That one has a lower limit, or a loop that all of them are in would go unseen for longer.
const spinning, copying, allSpinning = 6 * time.Second, 4 * time.Second, 5 * time.Second

// TestRunbook founds a network and, while polls are requested, voted on and
// closed, restarts every node and replaces a replica. Then it recovers from a
// total outage. No poll may fail, and every ballot must be counted and kept.
// How long that may take is for the simulation's tests to say.
func TestRunbook(t *testing.T) {
	if testing.Short() {
		t.Skip("this follows the runbook on real processes, in real time")
	}
	t.Parallel()
	followRunbook(newSite(t, 6))
}

// TestRunbookAtFullPace has the limits that only a quiet machine keeps. Nothing waits for a network
// that falls behind, a blank replica has a minute, and none may compute for longer than spinning.
func TestRunbookAtFullPace(t *testing.T) {
	bugtest.Heavy(t)
	s := newSite(t, 6)
	s.isQuiet = true
	followRunbook(s)
}

func followRunbook(s *site) {
	t := s.t
	s.doctor()
	p := s.newPublic()
	p.askForTooMuch()

	stopLoad := p.load()
	select {
	case <-p.closing:
	case <-p.ctx.Done():
		t.Fatal("no poll closed")
	}
	for _, m := range s.machines() {
		p.awaitKeepingUp()
		m.stop()
		p.start()
		m.start()
		m.awaitReady()
		s.clock.sleep(pace)
	}
	p.awaitKeepingUp()
	began := s.clock.now()
	replaced := p.waitFrom(time.Now().Add(replacing))
	p.start()
	s.replaceReplica(0)
	replaced()
	// Three replicas at once will have to go through the same log.
	outlastsOutage := max(openForOutage, 4*(s.clock.now()-began))
	if s.isQuiet {
		outlastsOutage = openForOutage
	}
	p.awaitKeepingUp()
	p.start()
	s.clock.sleep(3 * pace) // for polls to start on the network as it now is
	stopLoad()

	straddling, err := p.open(outlastsOutage)
	check(t, err)
	check(t, p.vote(straddling, 0, voters/2))
	s.totalOutage()
	check(t, p.vote(straddling, voters/2, voters))
	s.checkNoneSpun()

	p.audit(p.tallied...)
	check(t, p.tally(straddling))
	p.audit(straddling.Job.GetId())
	t.Logf("%d polls of %d ballots; a second took %v", len(p.tallied), voters, s.clock.real(time.Second))
	s.doctor()
	s.checkLogs()
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// machines are in the order of an upgrade.
func (s *site) machines() []*machine { return slices.Concat(s.gateways, s.operators, s.ledgers) }

func (s *site) doctor() {
	for _, m := range s.machines() {
		args := []string{"doctor", "--config", m.path(m.kind + ".conf")}
		if m.kind == "gateway" {
			args = append(args, "--gateway", m.url())
		}
		s.run(args...)
	}
	for _, m := range s.operators {
		s.run("operator", "status", "--config", m.path("operator.conf"), "--gateway", s.gateways[0].url())
	}
}

func (s *site) replaceReplica(i int) {
	s.ledgers[i].kill()
	m := s.prepare("ledger", find("`(advertise = new.*?)`", read("../docs/runbook.md")))
	must(0, os.CopyFS(m.path("keys"), s.offlineKeys(i)))
	s.ledgers[i] = m
	m.start()
	m.awaitReadiness(ready, s.hung())
}

// totalOutage also loses three disks. The last replica to return must be missed
// under the number that it has in the plan.
func (s *site) totalOutage() {
	for _, m := range s.ledgers {
		m.kill()
	}
	for _, m := range s.ledgers[1:4] {
		must(0, os.Rename(m.path("data"), m.path("lost")))
	}
	for _, m := range s.ledgers[:6] {
		m.start()
	}
	s.ledgers[5].awaitReadiness(`waiting for replicas \[7\]`, s.hung())
	s.ledgers[6].start()
	for _, m := range s.ledgers {
		m.awaitReadiness(ready, s.hung())
	}
	for _, m := range s.machines() {
		m.awaitReady()
	}
}

func (s *site) checkNoneSpun() {
	var computed []time.Duration
	for _, m := range s.ledgers {
		computed = append(computed, m.computed())
	}
	s.t.Logf("the replicas have computed for %v", computed)
	least, most := slices.Min(computed), spinning
	if !s.isQuiet {
		most = max(spinning, least+copying)
	}
	if least > allSpinning || slices.Max(computed) > most {
		s.t.Error("a replica was spinning")
	}
}

// checkLogs wants JSON, and none of the node's signing keys in it.
func (s *site) checkLogs() {
	for _, m := range s.machines() {
		log := read(m.path("log"))
		for _, secret := range m.secrets() {
			seed := must(hex.DecodeString(secret))[:30] // whole groups of base 64
			if strings.Contains(log, hex.EncodeToString(seed)) || strings.Contains(log, base64.StdEncoding.EncodeToString(seed)) {
				s.t.Errorf("the %s logged one of its keys", m)
			}
		}
		for line := range strings.Lines(log) {
			if !json.Valid([]byte(line)) {
				s.t.Errorf("the %s logged %q", m, line)
			}
		}
	}
}

// The public runs polls through the gateways.
type public struct {
	t        *testing.T
	ctx      context.Context
	clock    *clock
	client   *client.Client
	observer *observing.Observer
	key      ed25519.PrivateKey

	isQuiet bool

	polls   sync.WaitGroup
	overdue atomic.Int64 // how many waits have outlasted keepingUp

	mu      sync.Mutex
	tallied []uint64
	closing chan struct{} // closed with the first tally
}

func (s *site) newPublic() *public {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(read(filepath.Join(s.dir, "fullchain.pem"))))
	config := client.Config{
		Genesis:    must(client.LoadGenesis(filepath.Join(s.dir, "founding/genesis.json"))),
		HTTPClient: &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}},
	}
	for _, m := range s.gateways {
		config.Gateways = append(config.Gateways, m.url())
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), 25*time.Minute)
	s.t.Cleanup(cancel)
	p := &public{t: s.t, ctx: ctx, clock: s.clock, isQuiet: s.isQuiet, client: must(client.New(config)), closing: make(chan struct{})}
	p.observer, p.key = observing.New(p.client).NewObserver(), must(client.LoadKey(filepath.Join(s.dir, "treasury.key")))
	s.t.Cleanup(p.observer.Close)
	return p
}

// load starts polls until it is stopped, which waits for their results.
func (p *public) load() (stop func()) {
	var stopped atomic.Bool
	p.polls.Go(func() {
		for {
			p.start()
			p.clock.sleep(pace)
			p.awaitKeepingUp()
			if stopped.Load() {
				return
			}
		}
	})
	stop = sync.OnceFunc(func() {
		stopped.Store(true)
		p.polls.Wait()
	})
	p.t.Cleanup(stop)
	return stop
}

func (p *public) awaitKeepingUp() {
	for !p.isQuiet && p.overdue.Load() > 0 {
		time.Sleep(tick)
	}
}

func (p *public) start() {
	p.polls.Go(func() {
		if err := p.run(); err != nil {
			p.t.Error(err)
		}
	})
}

// waitFrom times a wait for the network, which begins at some time, until done is called.
func (p *public) waitFrom(begins time.Time) (done func()) {
	timer := time.AfterFunc(time.Until(begins)+keepingUp, func() { p.overdue.Add(1) })
	return func() {
		if !timer.Stop() {
			p.overdue.Add(-1)
		}
	}
}

func (p *public) run() error {
	poll, err := p.open(openUnderLoad)
	if err != nil {
		return err
	}
	if err := p.vote(poll, 0, voters); err != nil {
		return err
	}
	return p.tally(poll)
}

// askForTooMuch requests a poll beyond the capacity that the runbook gives.
func (p *public) askForTooMuch() {
	spec := p.spec(time.Hour)
	spec.MaxVoters, spec.MaxWeight = 200_000, 200_000 // in 30 s
	spec.Fee = 0                                      // which is the least
	balance := func() uint64 { return must(p.client.Balance(p.ctx, keyfile.Public(p.key))) }
	before := balance()
	_, err := organising.New(p.client).Request(p.ctx, p.key, spec)
	if api.ReasonOf(err) != api.Reason_REASON_NETWORK_FULL || !strings.Contains(err.Error(), "ballots a second") {
		p.t.Errorf("a poll of too many ballots a second: %v", err)
	}
	if after := balance(); after != before {
		p.t.Errorf("the refusals took the balance from %d to %d", before, after)
	}
}

// open requests a poll that lasts for some time.
func (p *public) open(lasts time.Duration) (*voting.Poll, error) {
	defer p.waitFrom(time.Now())()
	id, err := organising.New(p.client).Request(p.ctx, p.key, p.spec(lasts))
	if err != nil {
		return nil, fmt.Errorf("requesting a poll: %w", err)
	}
	return voting.New(p.client).Open(p.ctx, id)
}

func (p *public) spec(lasts time.Duration) *api.JobSpec {
	return &api.JobSpec{
		Questions:       []*api.Question{{Options: []string{"a", "b"}, Min: 1, Max: 1}},
		Committee:       5,
		Threshold:       3,
		Registrar:       keyfile.Public(p.key),
		MaxVoters:       voters,
		MaxWeight:       1<<voters - 1,
		MinBallots:      voters,
		ClosesMs:        time.Now().Add(p.clock.real(lasts)).UnixMilli(),
		KeygenWindowMs:  60_000,
		DecryptWindowMs: 60_000,
		Fee:             100,
	}
}

// vote gives each serial a power of two as its weight, so that the tally shows each ballot.
func (p *public) vote(poll *voting.Poll, from, to uint32) error {
	id := poll.Job.GetId()
	var casting errgroup.Group
	for serial := from; serial < to; serial++ {
		casting.Go(func() error {
			defer p.waitFrom(time.Now())()
			ballot := must(poll.Make(organising.New(p.client).Issue(p.key, id, serial, 1<<serial), []voting.Answer{{int(serial % 2)}}))
			if _, err := voting.New(p.client).Cast(p.ctx, ballot.Data); err != nil {
				return fmt.Errorf("poll %d, serial %d: %w", id, serial, err)
			}
			return nil
		})
		p.clock.sleep(voteEvery)
	}
	return casting.Wait()
}

func (p *public) tally(poll *voting.Poll) error {
	id := poll.Job.GetId()
	defer p.waitFrom(time.UnixMilli(poll.Job.Spec().GetClosesMs()))()
	result, err := p.observer.Await(p.ctx, id)
	if err != nil {
		return fmt.Errorf("poll %d: %w", id, err)
	}
	if want := []uint64{0b010101, 0b101010}; !slices.Equal(result.Counts, want) {
		return fmt.Errorf("poll %d: the tally is %b, not %b", id, result.Counts, want)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.tallied = append(p.tallied, id); len(p.tallied) == 1 {
		close(p.closing)
	}
	return nil
}

func (p *public) audit(ids ...uint64) {
	for _, id := range ids {
		if report, err := audit.Live(p.ctx, p.client, id, audit.Options{}); err != nil || report.Verdict != audit.OK {
			p.t.Errorf("auditing poll %d: %+v, %v", id, report, err)
		}
	}
}
