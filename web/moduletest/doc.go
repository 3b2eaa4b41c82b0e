// Package moduletest holds the JavaScript module to the Go code, in Node and with no network.
// Package browsertest runs it against a real one.
package moduletest
