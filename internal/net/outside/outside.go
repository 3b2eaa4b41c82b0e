// Package outside has the rules for reaching a service that is no part of the network, such as
// an organiser's mail provider. What is sent there is secret, or must not be changed on its way.
package outside

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"
)

// Client follows no redirect, which could lead to an address that [CheckURL] would refuse.
var Client = &http.Client{
	Timeout:       15 * time.Second,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// IsLocal reports whether a host is this computer.
func IsLocal(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// CheckURL refuses an address that would be reached without TLS, unless it is on this computer.
func CheckURL(address string) error {
	u, err := url.Parse(address)
	if err == nil && ((u.Scheme == "https" && u.Hostname() != "") || (u.Scheme == "http" && IsLocal(u.Hostname()))) {
		return nil
	}
	return fmt.Errorf("%q is not an address that begins with https://", address)
}
