// Package deploy holds the systemd units and alert rules, and tests that follow
// docs/runbook.md with them.
package deploy
