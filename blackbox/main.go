//go:build linux

// Command blackbox plays one run against real quorumglass processes and judges it, or judges saved histories. See docs/blackbox.md.
package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quorumglass/quorumglass/client"
)

// Each switch here but -keep adds a kind of client, fault or liar to a run; what each finds by itself was not
// measured. They are off so that a run has only what it asks for. Turn one on after a change to what it strikes;
// run.sh gives each a run (journal/outside-check-1.md and those after it). -keep keeps what explains a violation.
// It is off because the folders take room: turn it on when a run has failed.
var (
	bin          = flag.String("bin", "", "the folder of the quorumglass binary; without it, the arguments are histories to judge")
	out          = flag.String("out", "", "a new folder for the run; the history and logs stay in it")
	seed         = flag.Uint64("seed", 1, "decides the traffic and the faults; 0 keeps faults in the order given; keys and committees are always fresh")
	shards       = flag.Int("shards", 0, "of boxes that run apart, and not inside the replicas")
	replicas     = flag.Int("replicas", 3, "")
	signers      = flag.Int("signers", 0, "Q; a majority by default")
	gateways     = flag.Int("gateways", 2, "")
	operators    = flag.Int("operators", 20, "")
	rounds       = flag.Int("rounds", 8, "closing instants")
	period       = flag.Duration("period", 12*time.Second, "between closing instants")
	load         = flag.Int64("load", 100, "voters, in percent")
	rush         = flag.Int("rush", 0, "more polls in each round but the first, requested at the close before")
	whale        = flag.Bool("whale", false, "give operator 1 nearly all of the stake")
	epoch        = flag.Duration("epoch", 30*time.Second, "of operators' keys")
	logMiB       = flag.Int("log-mib", 256, "of recent log at each replica")
	windows      = flag.String("windows", "10s,16s", "the lengths of key and decryption windows")
	faults       = flag.String("faults", "crash", "menus, or faults as HOW-WHOM, with commas; A+B strikes both at once; none is a round with no fault")
	second       = flag.Float64("second", 0, "the chance of a second fault in a round")
	lead         = flag.Duration("lead", -1, "how long before the close faults strike, if not at random")
	hold         = flag.Duration("hold", 0, "how long they last, if not at random")
	delay        = flag.Duration("delay", 0, "one way, between any two nodes")
	doomed       = flag.Bool("doomed", false, "the first fault leaves no copy of the ledger: end 20 s after its close, and judge only that no answer was false")
	lying        = flag.Bool("liar", false, "gateway 1 lies to the command and the Go client throughout")
	misuse       = flag.Bool("misuse", false, "with -liar: it also signs false tickets, beats, bundles and Helds")
	errands      = flag.Bool("errands", false, "an organiser also creates polls and issues passes, with commands that are killed halfway")
	from         = flag.String("from", "", "the folder of a build of version 2: found the network with that, kill it at the second close, and upgrade it")
	rolling      = flag.String("rolling", "", "the folder of a build of version 3.1: found the network with that, and upgrade one node at a time")
	withLoss     = flag.Bool("loss", false, "begin with a reset that loses polls, ballots and payments, and play the rest in the new era")
	withMeeting  = flag.Bool("meeting", false, "each round also has a motion on one standing roll, whose members, votes and close change at the last moment")
	withClub     = flag.Bool("club", false, "an organiser also keeps a standing roll, and holds locked polls with callbacks on it, by commands that are killed halfway")
	withUnion    = flag.Bool("union", false, "an organiser also holds elections with regional contests, proxies and paper ballots, by commands that are killed halfway")
	retention    = flag.Duration("retention", 0, "found the network with this one, so that history is dropped during the run")
	userClocks   = flag.Bool("user-clocks", false, "transfers by command often have a wrong clock; see clock.go")
	slowReads    = flag.Duration("slow-reads", 0, "added to each call by which a voter opens a poll")
	lyingReplica = flag.Bool("lying-replica", false, "replica 1 lies to gateways and operators throughout, with its key")
	withConsole  = flag.Bool("console", false, "an organiser also runs polls in the console, which is killed and restored from backups, and mails their links")
	twoConsoles  = flag.Bool("two-consoles", false, "another organiser runs two copies of a console at once")
	reminders    = flag.Bool("reminders", false, "another organiser's console reminds those who have not voted")
	lostReplies  = flag.Bool("lost-replies", false, "half of the replies to the writes of commands and of the console are lost")
	module       = flag.String("module", "", "the folder of the JavaScript module: some voters use it, in Node")
	pages        = flag.Bool("pages", false, "some voters use the voting page, in Chromium")
	slowLinks    = flag.Bool("slow-links", false, "some early voters' links slow to 64 kbit/s, and a result is read at 400")
	strangers    = flag.Int("strangers", 1, "how many addresses a flood comes from, up to 24")
	keep         = flag.Bool("keep", false, "leave the nodes' folders behind")
)

type world struct {
	History
	bin, root, subnet, treasury             string
	genesis, published                      string // the file of the founding, and the one to which keepers add each handover
	proxied, watchesDisks, watchesReads     bool
	peersLie, contested, unplugs, handsOver bool
	all, gateways, operators                []*node
	present                                 atomic.Pointer[Roster]
	successors                              [][]*node             // for each handover to come, a replica and its boxes
	voters                                  map[int64]*keptBallot // one of each poll
	boxes                                   []*node               // those that run apart
	names                                   map[string]string
	locks                                   map[string]*sync.Mutex
	making, mu                              sync.Mutex
	founded, calm, over, replicaReformed    atomic.Bool
	peerLiedUntil                           atomic.Int64
	leadersLied                             atomic.Uint64  // so that each lie has its turn
	oldUsers                                sync.WaitGroup // who have yet to do their part with the older build
	requesting                              sync.RWMutex   // the upgrade waits for requests of version 2
	era                                     []byte         // the id of the present one
	newcomer                                *node          // a gateway that changes of the settings add and drop
	highest                                 map[string]int64
	known                                   map[string]knownBallot // by the digestOf a ballot, or of its stub
	lastReceipt                             *Cast
	lastBallot                              []byte // that got a receipt
	passes                                  []string
	payers                                  []ed25519.PrivateKey
	registrar                               ed25519.PrivateKey // of the standing roll
	losersKey                               ed25519.PrivateKey // the organiser whose polls and payments a loss takes
	downloads                               link               // from all the gateways
	browser                                 context.Context
	later                                   []func()
}

func (w *world) record(do func()) { w.mu.Lock(); defer w.mu.Unlock(); do() }

func (w *world) count(what string) { w.record(func() { w.Figures[what]++ }) }

func (w *world) alarm(format string, args ...any) {
	w.record(func() {
		if text := fmt.Sprintf(format, args...); !slices.Contains(w.Alarms, text) {
			w.Alarms = append(w.Alarms, text)
			fmt.Println(text) // in case the run never finishes
		}
	})
}

func (w *world) begin(node, kind string) *Span {
	s := &Span{node, kind, now(), forever}
	w.record(func() { w.Spans = append(w.Spans, s) })
	return s
}

func (w *world) end(spans ...*Span) {
	for _, s := range spans {
		if s != nil {
			w.record(func() { s.To = now() })
		}
	}
}

func (w *world) connect() *client.Network { return must(client.Connect(w.genesis, w.urls()...)) }

func main() {
	flag.Parse()
	files := flag.Args()
	if *bin != "" {
		files = []string{run()}
	}
	os.Exit(judge(files))
}

func run() (file string) {
	rng := rand.New(rand.NewPCG(*seed, 1))
	menu := faultMenu(rng)
	w := newWorld(menu)
	must(0, os.Mkdir(w.root, 0o700))
	script := plans(rng)
	w.found(script)
	if *withLoss {
		w.lose()
	}
	if *from == "" {
		w.shareRoll(script)
	}
	users := rand.New(rand.NewPCG(*seed, 2))
	desks := w.openConsoles(users)
	if *pages {
		defer w.startBrowser()()
	}

	w.Began = now()
	var group, bank sync.WaitGroup
	for _, n := range w.servers() {
		go w.observe(n)
	}
	go w.watch(w.replicas)
	if *lyingReplica {
		go each(w.gateways, len(w.gateways), w.readRelayed)
	} else {
		go w.watch(func() []*node { return w.gateways })
	}
	if *misuse {
		go w.node(w.Liar).misuseKey()
	}
	if w.Retention > 0 {
		bank.Go(w.followLog)
		go w.recall()
	}
	go w.probe()
	go w.watchProcessors()
	bank.Go(w.newUser(users).pay)
	if *errands {
		u := w.newOrganiser(users)
		u.mailPort = u.serveMail()
		bank.Go(func() { w.organise("errand", u.errand) })
	}
	if *withClub {
		bank.Go(w.newUser(users).runClub)
	}
	var rollout sync.WaitGroup
	if *rolling != "" {
		rollout.Go(func() { w.rollOut(rand.New(rand.NewPCG(*seed, 3))) })
		group.Go(rollout.Wait)
	}
	if *withUnion {
		u := w.newUser(users)
		bank.Go(func() { rollout.Wait(); u.runUnion() })
	}
	for name, errand := range desks {
		bank.Go(func() { w.organise(name, errand) })
	}
	if *from != "" {
		group.Go(func() { w.upgrade(rand.New(rand.NewPCG(*seed, 3))) })
	}
	for i := range w.payers {
		payer := rand.New(rand.NewPCG(rng.Uint64(), 0))
		bank.Go(func() { w.pay(i, payer) })
	}
	for _, p := range script {
		group.Go(func() { w.play(p); w.readInTime(p.Poll) })
		if p.Kind == "target" && (*from == "" || p.round > upgradeRound) {
			w.aim(p, menu, rng, &group)
		}
	}
	nap(5000)
	if *from != "" || uses(menu, "old", "oldflap", "blackout") {
		w.keepOldDisks()
	}
	w.Doomed = *doomed
	if *doomed {
		sleepUntil(w.Began + closeOf(0) + 20_000)
	} else {
		group.Wait()
		w.settle(script, &bank)
	}

	return w.finish()
}

func faultMenu(rng *rand.Rand) (menu []string) {
	for _, name := range strings.Split(*faults, ",") {
		if list, ok := menus[name]; ok {
			name = list
		}
		menu = append(menu, strings.Fields(name)...)
	}
	if *seed > 0 {
		rng.Shuffle(len(menu), func(i, j int) { menu[i], menu[j] = menu[j], menu[i] })
	}
	return menu
}

func uses(menu []string, verbs ...string) bool {
	return slices.ContainsFunc(verbs, func(verb string) bool { return strings.Contains(strings.Join(menu, " "), verb+"-") })
}

func newWorld(menu []string) *world {
	w := &world{
		bin: must(filepath.Abs(filepath.Join(*bin, "quorumglass"))), root: must(filepath.Abs(*out)), subnet: fmt.Sprintf("127.%d.%d", 64+rand.IntN(128), rand.IntN(256)),
		locks: map[string]*sync.Mutex{"ledger": {}, "gateway": {}, "settings": {}}, names: map[string]string{}, highest: map[string]int64{}, known: map[string]knownBallot{}, voters: map[int64]*keptBallot{},
		History: History{Args: strings.Join(os.Args[1:], " "), Roster: Roster{Signers: max(*signers, *replicas/2+1)}, Retention: retention.Milliseconds(), Operators: map[string]string{}, Funds: map[string]int64{}, Holdings: map[string]int64{}, Heads: map[string]bool{}, Figures: map[string]int{}},
	}
	w.peersLie, w.contested, w.unplugs = uses(menu, "lie"), uses(menu, "contest"), uses(menu, "unplug")
	w.present.Store(&w.Roster)
	w.handsOver = uses(menu, handoverVerbs...)
	w.proxied = *delay > 0 || *lyingReplica || w.peersLie || uses(menu, "cut", "split", "blind", "hide", "mute", "deaf", "flaky", "isolate")
	w.watchesReads = uses(menu, "badread", "unread", "misread")
	w.watchesDisks = w.watchesReads || uses(menu, "hang", "eio", "power")
	if *lyingReplica {
		w.LyingReplica = "ledger-1"
	}
	if *from != "" {
		w.Upgraded = forever
	}
	if *lying {
		w.Liar, w.LiarHasKey = "gateway-1", *misuse
	}
	return w
}

// aim starts the fault of a round, and perhaps a second.
func (w *world) aim(p *plan, menu []string, rng *rand.Rand, group *sync.WaitGroup) {
	for i := range 2 {
		names, twice := menu[p.round%len(menu)], rng.Float64() < *second
		if i == 1 {
			names = pick(rng, menu...)
			if !twice {
				break
			}
		}
		before, lasts := pick[int64](rng, 6000, 4000, 2500, 1500, 800, 400, 150, 40, 0, -15, -40), pick[int64](rng, 300, 1000, 2500, 4500, 7000)
		if rng.IntN(4) > 0 { // mostly, the fault spans the close
			lasts = max(lasts, before+200)
		}
		if strings.Contains(names, "toomany") && rng.IntN(2) == 0 { // or the whole decryption window
			before, lasts = 100, p.DecWin+600
		}
		if *lead != -1 {
			before = lead.Milliseconds()
		}
		if *hold != 0 {
			lasts = hold.Milliseconds()
		}
		for _, name := range strings.Split(strings.TrimPrefix(names, "none"), "+") {
			if name == "" {
				continue
			}
			s := w.newStrike(name, w.Began+closeOf(p.round), p.Poll, lasts, rng)
			verb, victims, _ := strings.Cut(name, "-")
			if how[verb] == nil || whom[victims] == nil {
				panic("no such fault: " + name)
			}
			group.Go(func() { s.run(verb, victims, s.Close-before) })
		}
	}
}

func (w *world) keepOldDisks() {
	for _, n := range slices.Concat(w.replicas(), w.boxes, w.operators) {
		resume := n.pause() // or the copy would be torn, and seen to be damaged
		nap(10)
		for _, folder := range n.dataFolders() {
			copyFolder(n.path(folder), n.path("old-"+folder))
		}
		resume()
	}
}

// finish ends every process, and saves the history.
func (w *world) finish() (file string) {
	w.over.Store(true)
	var text []byte
	w.record(func() { text = must(json.Marshal(w.History)) })
	each(w.all, 64, func(n *node) {
		n.kill(syscall.SIGKILL)
		for _, folder := range []string{"data", "keys", "data-box", "old-data", "old-keys", "old-data-box"} {
			if !*keep {
				os.RemoveAll(n.path(folder))
			}
		}
	})
	file = filepath.Join(w.root, "history.json")
	return must(file, os.WriteFile(file, text, 0o600))
}
