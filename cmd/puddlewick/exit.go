package main

import "errors"

// The exit statuses besides 0.
const (
	exitFailure = 1
	// exitRejected means that the command worked, and a payment's final result is rejected or expired.
	// The Go runtime exits with 2 after a panic, when the result is unknown.
	exitRejected = 3
	// exitUnverified means that a payment's final result is outbox.StatusUnverified.
	exitUnverified = 4
	// exitUnconfirmed means that a receipt is shown to be neither valid nor invalid.
	exitUnconfirmed = 5
	// exitNotCurrent means that the command worked and wrote its output, but without a current finality proof, so that may be outdated.
	exitNotCurrent = 6
)

// exitError is an error with its own exit status.
type exitError struct {
	status int
	err    error
}

func (e exitError) Error() string { return e.err.Error() }
func (e exitError) Unwrap() error { return e.err }

func getExitStatus(err error) int {
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.status
	}
	return exitFailure
}
