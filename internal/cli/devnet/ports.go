package devnet

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"runtime"
	"strconv"
)

// lastPort keeps nodes out of the range that the kernel gives to outgoing
// connections, one of which could take a node's port while it is restarting.
const lastPort = 32767

// portsNeeded is enough for the networks that the commands start.
const portsNeeded = 200

// FreePorts returns a Config.Address that gives out host's free ports from first up.
// Whoever begins near lastPort, or beyond it, has chosen to run that risk.
func FreePorts(host string, first int) func(*Node) (string, error) {
	port, last := first, lastPort
	if first > lastPort-portsNeeded {
		last = math.MaxUint16
	}
	return func(*Node) (string, error) {
		err := errors.New("choose a lower one")
		for ; port <= last; port++ {
			var listener net.Listener
			if listener, err = net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(port))); err == nil {
				port++
				return listener.Addr().String(), listener.Close()
			}
		}
		return "", fmt.Errorf("no free port on %s from %d to %d: %v", host, first, last, err)
	}
}

// PrivatePorts returns the default Config.Address.
func PrivatePorts() func(*Node) (string, error) { return FreePorts(privateLoopback()) }

// privateLoopback picks a place where networks started at the same moment, as
// by parallel tests, will not race for ports. Only Linux answers all of 127/8.
func privateLoopback() (host string, firstPort int) {
	if runtime.GOOS != "linux" {
		return "127.0.0.1", 10000 + rand.IntN(15000)
	}
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254)), 10000
}
