package cli

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/skip2/go-qrcode"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// loopback is the demo's address unless a phone is to reach it.
const loopback = "127.0.0.1"

// play keeps the demo's network up, with a console, until ctx ends.
func (d *demo) play(ctx context.Context) error {
	for _, node := range d.network.Operators {
		if err := node.Start(); err != nil { // only the one that was killed is not running
			return err
		}
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	fmt.Fprintln(d.Out)
	writeExports(d.Out, d.network)
	fmt.Fprintf(d.Out, "  export PATH=%s:$PATH\n\n", filepath.Dir(binary))
	if d.host == loopback {
		fmt.Fprintf(d.Out, "To vote from a phone, start again with: quorumglass demo --host %s\n\n", localAddress())
		return d.serveConsole(ctx)
	}
	if err := d.invitePhone(ctx); err != nil {
		return err
	}
	return d.serveConsole(ctx)
}

// invitePhone opens a poll of one voter, and prints their link as a QR code.
func (d *demo) invitePhone(ctx context.Context) error {
	id, err := d.request(ctx, 1, maxDemoVoting, "Would you use this for your next vote?", "Yes", "No", "Maybe")
	if err != nil {
		return err
	}
	code, err := qrcode.New(organising.Link(d.Gateways[0], organising.New(d.client).Issue(d.network.Treasury, id, 0, 1)), qrcode.Low)
	if err != nil {
		return err
	}
	// White on black whatever the terminal's colours: some cameras cannot read a negative.
	fmt.Fprintf(d.Out, "\x1b[97;40m%s\x1b[0m\nScan this within %.0f minutes to vote from your phone.\n\n", code.ToSmallString(false), maxDemoVoting.Minutes())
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
