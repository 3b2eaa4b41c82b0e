package cli

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
	"github.com/quorumglass/quorumglass/internal/cli/pollcmd"
	"github.com/quorumglass/quorumglass/internal/crypto/question/questiontest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/console"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/post"
	"github.com/quorumglass/quorumglass/internal/organiser/vault"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const (
	demoFunds = 1_000_000
	// Those at sampleDomain read their mail and mostly vote, so that a newcomer has turnout and groups to look at.
	sampleDomain  = "@members.example"
	sampleMembers = 240
	sampleTurnout = 0.6
	newcomer      = "you@example.org"
)

// sampleDraft is in the console from the start. A new poll begins empty.
var sampleDraft = plan.Poll{
	Title: "Sample: the harbour's spring ballot", Organiser: "The Harbour Association", Closes: "5m",
	Questions: []plan.Question{
		{Text: "What should the old boathouse become?", Kind: "pick", Options: plan.Options("A library", "A market hall", "A sauna")},
		{Text: "The harbour is well run.", Kind: "scale", Labels: []string{"Disagree", "Neither", "Agree"}},
	},
}

// sampleRoll has the faults of a real one: a repeated member, a bad address, and a member with none.
func sampleRoll() []byte {
	first := strings.Fields("Ada Bo Chen Dara Emil Farah Goran Hana Ivo Jun Kemi Luis Mira Noor Omar Pia")
	last := strings.Fields("Okafor Lind Haddad Marsh Novak Silva Tanaka Weber Young Zaman Abara Brandt Costa Dunn Eze")
	groups := []string{"North bank", "South bank", "The island"}
	var text bytes.Buffer
	fmt.Fprintf(&text, "Name,Email,Group,Joined\nYou,%s,%s,2027\n", newcomer, groups[0])
	for i := range sampleMembers {
		name := first[i%len(first)] + " " + last[i%len(last)]
		fmt.Fprintf(&text, "%s,%s%s,%s,%d\n", name, strings.ToLower(strings.ReplaceAll(name, " ", ".")), sampleDomain, groups[i%7%3], 1990+i%35)
	}
	fmt.Fprintf(&text, "A. Okafor,ADA.OKAFOR%s,North bank,1990\nQuinn Reyes,quinn at members.example,South bank,2011\nRosa Varga,,The island,1987\n", sampleDomain)
	return text.Bytes()
}

// serveConsole runs a console that has joined the demo's network, with money and a mailbox, until ctx ends.
func (d *demo) serveConsole(ctx context.Context) error {
	links := make(chan string, 4*sampleMembers)
	box, err := mailbox.Start(func(m mailbox.Message) error {
		if strings.HasSuffix(m.To, sampleDomain) && rand.Float64() < sampleTurnout && len(links) < cap(links)/2 {
			links <- m.Link()
		}
		return nil
	})
	if err != nil {
		return err
	}
	defer box.Close()
	go d.voteAsMembers(ctx, links)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	page := console.NewServer(box)
	defer page.Close()
	go page.Serve(listener)

	offer := &console.Demo{Mailbox: "http://" + listener.Addr().String() + "/?to=" + newcomer, Closes: sampleDraft.Closes, Roll: sampleRoll()}
	rollPath := filepath.Join(d.network.Dir, "members.csv")
	if err := os.WriteFile(rollPath, offer.Roll, 0o644); err != nil {
		return err
	}
	keys := vault.Keeper{Store: new(vault.Memory)}.Key // this console ends with the demo
	return pollcmd.WithDesk(filepath.Join(d.network.Dir, "console"), keys, func(desk *organiser.Desk, _ string) error {
		if err := d.furnish(ctx, desk, box.Port); err != nil {
			return err
		}
		app, err := console.Listen(desk, 0, offer)
		if err != nil {
			return err
		}
		fmt.Fprintf(d.Out, "Now run a poll of your own, in a browser. Ctrl-C stops everything.\n\n  A sample roll  %s\n  The mailbox    %s\n  The console    %s\n",
			rollPath, offer.Mailbox, app.URL())
		return app.Serve(ctx)
	})
}

func (d *demo) furnish(ctx context.Context, desk *organiser.Desk, smtpPort int) error {
	if err := desk.Join(ctx, d.Gateways[0], fmt.Sprintf("%x", d.network.Genesis.ID())); err != nil {
		return err
	}
	network, err := desk.Network()
	if err != nil {
		return err
	}
	account, err := keyfile.ParsePublic(network.Account)
	if err != nil {
		return err
	}
	if err := d.client.Transfer(ctx, d.network.Treasury, account, demoFunds); err != nil {
		return err
	}
	if _, err := desk.NewDraft(sampleDraft); err != nil {
		return err
	}
	return desk.Outbox.SetMail(outbox.Mail{Server: post.Server{Host: "127.0.0.1", Port: smtpPort, From: "Quorumglass demo <polls@demo.example>"}, PerMinute: 1200})
}

// voteAsMembers gives random answers. A member who fails only lowers the turnout.
func (d *demo) voteAsMembers(ctx context.Context, links <-chan string) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	var poll *voting.Poll
	vote := func(link string) error {
		_, text, _ := strings.Cut(link, organising.VotePath)
		pass, err := client.ParsePass(text)
		if err == nil && (poll == nil || poll.Job.GetId() != pass.RollID()) {
			poll, err = voting.New(d.client).Open(ctx, pass.RollID())
		}
		if err != nil {
			return err
		}
		var answers []voting.Answer
		for _, q := range records.Questions(poll.Job.Spec()) {
			answers = append(answers, questiontest.Random(random, q))
		}
		ballot, err := poll.Make(pass, answers)
		if err == nil {
			_, err = voting.New(d.client).Cast(ctx, ballot.Data)
		}
		return err
	}
	for ctx.Err() == nil {
		select {
		case link := <-links:
			vote(link)
		case <-ctx.Done():
		}
	}
}
