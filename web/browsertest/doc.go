// Package browsertest tests the voting page and the explorer in headless
// Chromium, and the JavaScript module in Node, against a network of real
// processes. It also holds the pages' benchmarks.
//
// To look at what the tests see:
//
//	go test ./web/browsertest -screenshots /some/folder
package browsertest
