//go:build linux

package main

import (
	"bufio"
	"cmp"
	_ "embed"
	"encoding/json"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/quorumglass/quorumglass/api"
)

var (
	//go:embed spy.js
	spyScript string
	//go:embed module_voter.js
	moduleVoterScript string
)

// A device is one voter's browser, or their app on the JavaScript module. It makes the ballot, and spy.js tells us what it sends.
type device struct {
	*booth
	poll    *Poll
	pass    string
	answers [][]int
	at      int64 // when to cast

	mu     sync.Mutex
	cast   Cast
	ballot []byte
	site   *node // that served the page
}

// A sighting is a line from spy.js, or the last from a voter's script.
type sighting struct {
	Kind, URL string // "sent", "stub", "ticket", "refused" or "end"
	At        int64
	Ballot    []byte
	Reason    string
	Receipt   string // the text of its file
}

func (d *device) see(s sighting) {
	d.mu.Lock()
	defer d.mu.Unlock()
	c, to := &d.cast, must(url.Parse(s.URL))
	gateway := d.names["http://"+to.Host]
	if c.Sent == 0 && (s.Kind == "sent" || s.Kind == "stub") {
		c.First, c.Sent = gateway, s.At
	}
	switch {
	case s.Kind == "sent" && d.ballot == nil:
		d.ballot, c.Digest = s.Ballot, digestOf(s.Ballot)
	case s.Kind == "sent" && digestOf(s.Ballot) != c.Digest:
		d.alarm("P43: the %s sent two ballots for job %d serial %d", c.Path, c.Job, c.Serial)
	case s.Kind == "ticket" && gateway != d.Liar:
		c.Tickets = append(c.Tickets, Word{gateway, "", s.At})
	case s.Kind == "refused" && !passing(s.Reason):
		c.Refusals = append(c.Refusals, Word{"the " + c.Path, s.Reason, s.At})
	}
}

func (d *device) hasTicket() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.cast.Tickets) > 0
}

// end records the last thing that the voter was told.
func (d *device) end(last sighting) {
	d.mu.Lock()
	c, ballot := d.cast, d.ballot
	d.mu.Unlock()
	if ballot == nil {
		d.record(func() {
			d.poll.Unopened = cmp.Or(d.poll.Unopened, &Word{"the " + c.Path, c.Path + ": " + last.Reason, now()})
		})
		d.count("voters by the " + c.Path + " who sent nothing")
		return
	}
	var receipt api.Receipt
	c.Outcome = last.Reason
	if c.Outcome == "" && api.FromJSON([]byte(last.Receipt), &receipt) != nil {
		c.Outcome = "a receipt that cannot be read"
	}
	d.count("ballots by the " + c.Path)
	d.note(c, ballot, &receipt)
}

// hasDevice is true of a voter who uses the page, the module or a slow link. A browser costs a hundred times what the
// other voters do. So there are few, and most come in the last seconds.
func (p *plan) hasDevice(serial int, lead int64) bool {
	isChosen := p.Kind == "target" && slices.ContainsFunc([]int64{20, 45, 61, 70, 77, 84}, func(percent int64) bool { return int64(serial) == p.voters*percent/100 })
	return isSlow(serial, lead) || (isChosen && !*slowLinks && (*pages || *module != ""))
}

func isSlow(serial int, lead int64) bool { return *slowLinks && serial < 4 && lead > 45_000 }

func (d *device) vote(isSlow bool, make func(...[]int) []byte) {
	sleepUntil(d.at - 10_000)
	switch byPage := *pages && (d.cast.Job+d.cast.Serial)%2 == 0; {
	case isSlow && !byPage:
		d.voteSlowly(make(d.answers...))
	case byPage || *module == "":
		d.voteByPage(isSlow)
	default:
		d.voteByModule()
	}
}

// voteSlowly uses the Go client, whose link slows once it has opened the poll.
func (d *device) voteSlowly(ballot []byte) {
	uploads := new(link)
	b := d.openBooth(d.poll, uploads.client())
	if b == nil {
		return
	}
	uploads.rate.Store(voterRate)
	sleepUntil(d.at)
	d.count("ballots over a slow link")
	b.send(d.cast, ballot, "client", 0)
}

// voteByModule runs module_voter.js in Node.
func (d *device) voteByModule() {
	d.cast.Path = "module"
	orders := fields{"module": must(filepath.Abs(filepath.Join(*module, "quorumglass.js"))), "genesis": string(must(os.ReadFile(d.genesis))), "gateways": d.urls(), "pass": d.pass, "answers": d.answers, "at": d.at}
	cmd := exec.Command("node", "--input-type=module")
	cmd.Stdin = strings.NewReader("const orders = " + string(asJSON(orders)) + ";\n" + spyScript + moduleVoterScript)
	var complaint strings.Builder
	cmd.Stderr, cmd.SysProcAttr = &complaint, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	lines := bufio.NewScanner(must(cmd.StdoutPipe()))
	lines.Buffer(nil, 1<<20)
	must(0, cmd.Start())
	var last sighting
	for lines.Scan() && last.Kind != "end" {
		last = sighting{}
		must(0, json.Unmarshal(lines.Bytes(), &last))
		d.see(last)
		if last.Kind == "end" {
			cmd.Process.Kill()
		}
	}
	cmd.Wait()
	if last.Kind != "end" {
		last.Reason = "a crash: " + complaint.String()
	}
	d.end(last)
}
