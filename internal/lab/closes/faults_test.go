package closes

import (
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A site is a network whose gateways are behind proxies, which have machines of their own.
type site struct {
	*bubble.Network
	t       *testing.T
	proxies []*memnet.Host
	// leads is the index of the replica that led before any fault.
	leads int
}

func behind(address string) string { return strings.Replace(address, "127.", "10.", 1) }

func addressOf(url string) string { return strings.TrimPrefix(url, "http://") }

func (s *site) startProxy(index int) {
	host, address := s.proxies[index], addressOf(s.Genesis.Gateways[index].URL)
	listener, err := host.Listen(address)
	if err != nil {
		return // another fault's end has started it
	}
	pipe := func(to, from net.Conn) {
		io.Copy(to, from)
		to.Close()
	}
	go func() {
		for outer, err := listener.Accept(); err == nil; outer, err = listener.Accept() {
			go func() {
				inner, err := host.Dial(s.t.Context(), behind(address))
				if err != nil {
					outer.Close()
					return
				}
				go pipe(inner, outer)
				pipe(outer, inner)
			}()
		}
	}()
}

// A fault strikes a site, and returns what ends it.
type fault struct {
	name string
	// spoils is how many gateways, from the first, it cuts off from voters or keepers.
	spoils int
	strike func(*site) (heal func())
}

const all = 99

func first[T any](count int, list []T) []T { return list[:min(count, len(list))] }

func hostsOf(nodes []*bubble.Node) (hosts []*memnet.Host) {
	for _, node := range nodes {
		hosts = append(hosts, node.Host)
	}
	return hosts
}

// cut parts some nodes from everybody else, and not from each other.
func (s *site) cut(nodes []*bubble.Node) func() {
	s.Net.Cut(hostsOf(nodes)...)
	return func() { s.Net.Heal(hostsOf(nodes)...) }
}

// split parts each of some nodes from everybody.
func (s *site) split(nodes []*bubble.Node) func() {
	for _, node := range nodes {
		node.Cut()
	}
	return func() { s.Net.Heal(hostsOf(nodes)...) }
}

func (s *site) kill(nodes []*bubble.Node) func() {
	for _, node := range nodes {
		node.Kill()
	}
	return func() {
		for _, node := range nodes {
			node.Start()
		}
	}
}

// pause stops all that some nodes say and hear. Their timers run on, since goroutines cannot be stopped.
func pause(hosts []*memnet.Host) func() {
	set := func(paused bool) {
		for _, host := range hosts {
			host.SetPaused(paused)
		}
	}
	set(true)
	return func() { set(false) }
}

// strand parts some gateways from the keepers alone.
func (s *site) strand(gateways []*bubble.Node) func() {
	for _, node := range gateways {
		node.Host.Shun(append(hostsOf(s.Replicas), hostsOf(s.Boxes)...)...)
	}
	return func() {
		for _, node := range gateways {
			node.Host.Shun()
		}
	}
}

func (s *site) killProxies(count int) func() {
	for _, proxy := range first(count, s.proxies) {
		proxy.Reset()
	}
	return func() {
		for index := range first(count, s.proxies) {
			s.startProxy(index)
		}
	}
}

func (s *site) leader() []*bubble.Node { return s.Replicas[s.leads : s.leads+1] }

var (
	noFault       = fault{"nothing", 0, func(*site) func() { return func() {} }}
	siteCut       = fault{"site cut", all, func(s *site) func() { return s.cut(s.Nodes()) }}
	ledgerCut     = fault{"ledger cut", all, func(s *site) func() { return s.cut(s.Replicas) }}
	ledgerSplit   = fault{"ledger split", all, func(s *site) func() { return s.split(s.Replicas) }}
	allCut        = fault{"gateways cut", all, func(s *site) func() { return s.cut(s.Gateways) }}
	allKilled     = fault{"gateways killed", all, func(s *site) func() { return s.kill(s.Gateways) }}
	boxesDown     = fault{"boxes killed", 0, func(s *site) func() { return s.kill(s.Boxes) }}
	proxiesKilled = fault{"proxies killed", all, func(s *site) func() { return s.killProxies(all) }}
	ledgerKilled  = fault{"ledger killed", 0, func(s *site) func() { return s.kill(s.Replicas) }}
	ledgerPaused  = fault{"ledger paused", 0, func(s *site) func() { return pause(hostsOf(s.Replicas)) }}
	leaderPaused  = fault{"leader paused", 0, func(s *site) func() { return pause(hostsOf(s.leader())) }}
	gatewayCut    = fault{"gateway cut", 1, func(s *site) func() { return s.cut(s.Gateways[:1]) }}
	boxesPaused   = fault{"boxes paused", 0, func(s *site) func() { return pause(hostsOf(s.Boxes)) }}

	cutsAndKills = []fault{
		siteCut, ledgerCut, ledgerSplit, allCut, allKilled, boxesDown,
		ledgerKilled,
		{"leader cut", 0, func(s *site) func() { return s.cut(s.leader()) }},
		gatewayCut,
		{"gateway killed", 1, func(s *site) func() { return s.kill(s.Gateways[:1]) }},
		{"gateway stranded", 1, func(s *site) func() { return s.strand(s.Gateways[:1]) }},
		{"proxy killed", 1, func(s *site) func() { return s.killProxies(1) }},
		proxiesKilled,
	}
	faults = slices.Concat(cutsAndKills, pauses)
	pauses = []fault{
		ledgerPaused, boxesPaused, leaderPaused,
		{"gateway paused", 1, func(s *site) func() { return pause(hostsOf(s.Gateways[:1])) }},
		{"gateways paused", all, func(s *site) func() { return pause(hostsOf(s.Gateways)) }},
		{"proxies paused", all, func(s *site) func() { return pause(s.proxies) }},
	}
)
