package genesis

import (
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
)

// maxAddress bounds a gateway's URL and address, which every job's record repeats.
const maxAddress = 200

// CheckGateways reports the first thing that is wrong with a list of gateways.
func CheckGateways(gateways []Gateway) error { return checkGateways(gateways, false) }

// CheckGatewaysV2 is for a poll of version 2, whose gateways each need an address too.
func CheckGatewaysV2(gateways []Gateway) error { return checkGateways(gateways, true) }

func checkGateways(gateways []Gateway, needAddresses bool) error {
	if len(gateways) > MaxGateways {
		return fmt.Errorf("there are %d gateways, and the limit is %d", len(gateways), MaxGateways)
	}
	keys := keySet{}
	for i, gateway := range gateways {
		switch {
		case !keys.add(gateway.Key):
			return fmt.Errorf("gateway %d needs a key of its own", i+1)
		case !IsBaseURL(gateway.URL):
			return fmt.Errorf("gateway %d needs a URL such as https://vote.example.org", i+1)
		case (needAddresses || gateway.Address != "") && !isHostPort(gateway.Address):
			return fmt.Errorf("gateway %d needs an address for members such as vote.example.org:7402", i+1)
		}
	}
	return nil
}

// IsBaseURL reports whether text can be where voters reach a gateway.
func IsBaseURL(text string) bool {
	u, err := url.Parse(text)
	if err != nil || !isPlain(text) || strings.ContainsAny(text, "?#@") {
		return false
	}
	return (u.Scheme == "https" || u.Scheme == "http") && u.Hostname() != ""
}

func isHostPort(text string) bool {
	host, port, _ := net.SplitHostPort(text)
	number, err := strconv.ParseUint(port, 10, 16)
	return err == nil && number != 0 && host != "" && isPlain(text)
}

// isPlain reports whether text is short, and safe to show on a terminal.
func isPlain(text string) bool {
	return len(text) <= maxAddress && !strings.ContainsFunc(text, func(r rune) bool { return r <= ' ' || r > '~' })
}
