package paymentfile

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
	_ "time/tzdata" // A container may lack the system's database.
)

var posixUTCPattern = regexp.MustCompile(`^(UTC|GMT)[-+]?0+$`)

// LoadLocalZone returns the zone that TZ names. Unlike time.Local, it does not silently replace an unknown one with UTC.
func LoadLocalZone() (*time.Location, error) {
	name := strings.TrimPrefix(os.Getenv("TZ"), ":")
	zone, err := loadZone(name)
	if err != nil {
		return nil, fmt.Errorf("TZ=%.80q is not a known time zone, expected an IANA name such as America/New_York: %w", name, err)
	}
	return zone, nil
}

// LoadSettlementZone parses the value of --settlement-time-zone.
func LoadSettlementZone(name string) (*time.Location, error) {
	zone, err := time.LoadLocation(name)
	if err != nil || name == "" || name == "Local" {
		return nil, fmt.Errorf("settlement time zone=%.80q, expected an IANA name such as UTC or America/New_York", name)
	}
	return zone, nil
}

func loadZone(name string) (*time.Location, error) {
	switch {
	case name == "":
		return time.Local, nil
	case posixUTCPattern.MatchString(name):
		return time.UTC, nil
	case !filepath.IsAbs(name):
		return time.LoadLocation(name)
	}
	content, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	return time.LoadLocationFromTZData(name, content)
}
