// Package elections has one seeded test, and nothing else. It plays random elections through the console, the
// commands, the Go client and the JavaScript module, and holds every count, turnout and payment to one plain model.
//
// Members join, leave, move, change weight and give proxies while contests are open. The organiser's
// writes are lost, its program is killed, and its files are restored. Then paper is added.
//
// A front end may refuse a change during an election, and the model then does not make it. What it accepts
// must give the model's result, and must not break the model's own rules. A failure prints its steps.
//
//	go test ./internal/lab/elections -run Console -seeds 200
//	go test ./internal/lab/elections -run Commands -seed 7 -seeds 1 -v
//
// The console and the Go client run on simulated time. The commands and Node are processes, which are really killed.
package elections
