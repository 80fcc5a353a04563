package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

const (
	day                       = 24 * time.Hour
	defaultOperationLifetime  = 7 * day
	defaultCredentialLifetime = 365 * day
	// defaultExpiryJitter spreads the expiries of 1,200 processes to about 13 a day.
	defaultExpiryJitter = 90 * day
	// A certificate is pinned by its users, who replace it to revoke it, so an early expiry would add only outages.
	defaultCertificateLifetime = 3650 * day
)

// lifetimeFlag is --valid-for.
type lifetimeFlag struct {
	command  *cobra.Command
	duration *time.Duration
}

func addLifetimeFlag(command *cobra.Command, defaultValue time.Duration) lifetimeFlag {
	return lifetimeFlag{command, command.Flags().Duration("valid-for", defaultValue, "the time until it expires")}
}

func addCredentialLifetimeFlag(command *cobra.Command) lifetimeFlag {
	flag := addLifetimeFlag(command, defaultCredentialLifetime)
	command.Flags().Lookup("valid-for").Usage += "; unless it is set, a key's credential expires up to 90 days earlier, at random"
	return flag
}

func (f lifetimeFlag) isSet() bool { return f.command.Flags().Changed("valid-for") }

func (f lifetimeFlag) getExpiryTime() (time.Time, error) {
	if *f.duration <= 0 {
		return time.Time{}, fmt.Errorf("valid-for=%s, expected a positive duration", *f.duration)
	}
	return time.Now().Add(*f.duration), nil
}

func (f lifetimeFlag) getJitterSeconds() uint64 {
	if f.isSet() {
		return 0
	}
	return uint64(defaultExpiryJitter / time.Second)
}
