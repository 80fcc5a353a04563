package nodeconfig

import (
	"fmt"
	"strings"
	"testing"
)

func TestSetKeysRefusesWhatANodeRefuses(t *testing.T) {
	for content, expected := range map[string]string{
		"port: 9000 # peers\n---\n":     "port: 9003 # peers",
		"http-port: 021062\n":           "without a leading zero",
		"port: 9000\n---\nport: 9001\n": "second YAML document",
		"":                              "expected a YAML mapping",
	} {
		edited, err := SetKeys([]byte(content), map[string]any{"port": 9003})
		if !strings.Contains(fmt.Sprint(string(edited), err), expected) {
			t.Errorf("content=%q gives %q and error=%v, expected %q", content, edited, err, expected)
		}
	}
}
