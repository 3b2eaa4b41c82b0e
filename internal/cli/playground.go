package cli

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/skip2/go-qrcode"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/roll"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

const (
	playVoters = 20
	playVoting = 5 * time.Minute
)

// play keeps the demo's network up, with an open poll and a console, until ctx ends.
func (d *demo) play(ctx context.Context) error {
	for _, node := range d.network.Operators {
		if err := node.Start(); err != nil { // only the one that was killed is not running
			return err
		}
	}
	id, err := d.request(ctx, playVoters, playVoting, "Would you use this for your next vote?", "Yes", "No", "Maybe")
	if err != nil {
		return err
	}
	if err := d.invite(ctx, id); err != nil {
		return err
	}
	return d.serveConsole(ctx)
}

// invite prints a voting link and the commands to try. Serial 0 is the link's,
// 1 is the command's, and the rest go to a file.
func (d *demo) invite(ctx context.Context, id uint64) error {
	pass := func(serial uint32) client.Pass { return d.client.Issue(d.network.Treasury, id, serial, 1) }
	others, err := (&rollSource{Voters: playVoters - 2}).load()
	if err != nil {
		return err
	}
	issuer := issuer{registrar: d.network.Treasury, path: filepath.Join(d.network.Dir, "credentials.csv")}
	register := newRegister(d.network.Genesis, id, d.network.Dir)
	register.Voters = append(roll.Roll{{Weight: 1}, {Weight: 1}}, others.Roll...)
	if _, err := issuer.issue(ctx, d.session, d.client, new(api.JobSpec), register, 2, others); err != nil {
		return err
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	link := client.Link(d.gateways[0], pass(0))
	code, err := qrcode.New(link, qrcode.Low)
	if err != nil {
		return err
	}
	// White on black whatever the terminal's colours: some cameras cannot read a negative.
	fmt.Fprintf(d.out, "\n\x1b[97;40m%s\x1b[0m\n", code.ToSmallString(false))
	fmt.Fprintf(d.out, "Poll %d is open for %.0f minutes. Vote in a browser:\n\n  %s\n\n", id, playVoting.Minutes(), link)
	if d.host == "127.0.0.1" {
		fmt.Fprintln(d.out, "Only this machine can open that link. For a phone on your network, start again with:")
		fmt.Fprintf(d.out, "\n  %s demo --host %s\n\n", binary, localAddress())
	}
	fmt.Fprintf(d.out, "More links are in %s\nThe explorer is at %s\n\n", issuer.path, d.gateways[0])
	describeDevnet(d.out, d.network)
	fmt.Fprintf(d.out, `  export PATH=%[1]s:$PATH
  quorumglass vote %[2]s Yes
  quorumglass poll show %[3]d
  quorumglass results %[3]d --wait
  quorumglass poll create --title "Lunch?" --option Soup --option Salad --voters 5 --min-ballots 1 --closes 2m

`, filepath.Dir(binary), pass(1).Text(), id)
	return nil
}

// localAddress guesses the address at which a phone would reach this machine.
func localAddress() string {
	addresses, _ := net.InterfaceAddrs()
	for _, address := range addresses {
		if network, ok := address.(*net.IPNet); ok && network.IP.IsPrivate() && network.IP.To4() != nil {
			return network.IP.String()
		}
	}
	return "THIS_MACHINES_ADDRESS"
}
